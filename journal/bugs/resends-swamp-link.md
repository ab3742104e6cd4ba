# Clients swamp a slow link with copies (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** On 20 Mbit/s, 231 to 250 of 300 Python commits of 100 KB ended as unknown, and 27 to 54 of 80 Java commits of 600 KB failed. Sixteen at a time, Python committed all in 14 s.

**Cause.** A request's patience runs from when it was queued, whatever is ahead of it in the send buffer.

**Fix.** None has been tried, for lack of time. It should run only while the connection makes no progress.

**Test.** Two scripts in `known-issues/clients/`, expected to fail.

**Cost.** None.
