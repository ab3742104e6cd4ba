# A listing can overrun a short timeout (open)

**Found by** a model tester of the fix for scans on slow links, which had brought it, on real processes.

**How it showed.** With a timeout of 300 ms, listing a row without a quorum took 1.1 to 1.4 s while another thread read 900 KB values from other nodes. A timeout of 2 s was kept.

**Cause.** A page outlives its deadline while parts of frames still arrive from any node, until it is first refused. On a full link, one connection does stall while the others go on.

**Fix.** Not tried. The earlier fix stays, since an export that could never end was worse.

**Test.** `known-issues/clients/list-overruns-timeout.sh`, expected to fail.

**Cost.** None.
