# Clients swamped a slow link with copies

**Group.** Retries added to the load.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** On 20 Mbit/s, 231 to 250 of 300 Python commits of 100 KB ended as unknown, and 27 to 54 of 80 Java commits of 600 KB failed. Sixteen at a time, Python committed all in 14 s.
One value of 8 MB never committed on 4 Mbit/s.

**Cause.** A request's patience ran from when it was queued, whatever was ahead of it in the send buffer.

**Fix.** It does not run while the request is on its way and the other machine acknowledges data. Linux's `TCP_INFO` tells that; the transport's buffer leaves out the
kernel's megabytes, and in Python all that lies below TLS. Progress is no sign of life and excuses no request that has arrived, since a paused node's kernel takes data too.
Java still sends requests under 4 KiB round the queue. The 300 now commit in 13 s, the 80 in 22 s, and the 8 MB in 18 s.

**Test.** Five cases of `python/tests/test_slow_links.py` and four of `LinksTest` failed without the fix. `ConnectionsTest` checks the kernel's count.

**Cost.** A client can't tell its own slow link from one node's. A request that would miss its deadline goes to another node only after three quarters of its time.
Java makes a system call for each 256 KiB sent, and up to 40 a second for a crowded connection; speed was not measured.

**Not covered.** On other systems Java behaves as before, and Python goes by its transport's buffer. What a proxy has taken counts as arrived.
