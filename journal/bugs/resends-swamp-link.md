# Clients swamp a slow link with copies (open for Java)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** On 20 Mbit/s, 231 to 250 of 300 Python commits of 100 KB ended as unknown, and 27 to 54 of 80 Java commits of 600 KB failed. Sixteen at a time, Python committed all in 14 s.

**Cause.** A request's patience ran from when it was queued, whatever was ahead of it in the send buffer.

**Fix.** In Python, it does not run while the request is on its way and the other machine acknowledges data. Linux's `TCP_INFO` tells that; the transport's buffer, which other
systems go by, leaves out the kernel's megabytes and all that lies below TLS. Progress excuses no request that has arrived, so a paused node is left as before. All 300 commit in 13 s.

**Test.** `python/tests/test_slow_links.py`, five of whose cases failed without the fix. For Java, a script in `known-issues/clients/`, expected to fail.

**Cost.** A client can't tell its own slow link from one node's. A request that would miss its deadline goes to another node only after three quarters of its time.
