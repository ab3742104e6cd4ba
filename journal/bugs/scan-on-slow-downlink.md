# Scans and `export` give up on a slow downlink

**Group.** A deadline was missing or wrong.

**Found by** a model tester, before 0.4.0.

**How it showed.** At a steady 3 Mbit/s, `export` from a healthy cluster ended after 53 keys with "no answer", while its answers kept arriving.

**Cause.** A scan asks for 16 pages of about 1 MiB at once. They wait behind one another, each with its own deadline. On the full link one connection also
stalls for a second now and then, so its node was taken for silent and all its pages were asked for again elsewhere.

**Fix.** A page that no node is refusing outlives its deadline while answers are still arriving, up to 16 timeouts. While other connections go on, it stays
with a silent node for as long as that node had been sending since it was asked, up to 10 s. Looking at the page's own connection alone failed on the real
link, because of those stalls.

**Test.** `SlowPagesTest`. On the real link, two exports went on for the 150 s that they were watched. Some pages still came twice.

**Cost.** On a link that is kept full, a scan can take longer than the timeout to fail, and up to 10 s longer to leave a paused node.
