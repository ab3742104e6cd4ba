# A listing overran a short timeout

**Group.** A deadline was missing or wrong.

**Found by** a model tester of the fix for scans on slow links, which had brought it, on real processes.

**How it showed.** With a timeout of 300 ms, listing a row without a quorum took 1.1 to 1.4 s while another thread read 900 KB values from other nodes. A timeout of 2 s was kept.

**Cause.** A page outlives its deadline while parts of frames still arrive from any node, until it is first refused. On a full link, one connection does stall while the others go on.

**Fix.** In its first 2.5 s, while its node may only be holding it, a page outlives its deadline only if its own connection is busy with a long frame. After that the earlier rule holds, so longer timeouts behave as before.
Python never stretches a deadline.

**Test.** Two cases of `SlowPagesTest` fail without the fix. With it, the tester's longest listing took 355 ms in two runs. At 30 Mbit/s, five exports of 34 MiB with timeouts of 1 and 2 s all ended, against four of five before.

**Cost.** With a timeout under 2.5 s, a page on a full link fails if its connection stalls between two frames just then.
