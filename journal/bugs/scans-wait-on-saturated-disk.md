# Scans timed out with no fault (no bug found)

**Group.** The test was wrong.

**Found by** the simulator: seed 127280 on 411215b8, during work on 0.4.0.

**How it showed.** For 10 s, listings and pages of changes on one node were refused as waiting, while its commits went on.

**Cause.** A scan waits until the rows show the commits before it. A probe in a scratch copy showed that node's queue of writes to the rows growing steadily, to about 100 kB.
The seed has a `batch-bytes` of 167, and the simulator charges each write the disk's whole latency. So the disk was saturated, far below the backlog at which a node refuses work.

**Fix.** None. The default batch is 1 MiB.

**Test.** None. The simulator still takes such a run for a failure.

**Cost.** None.
