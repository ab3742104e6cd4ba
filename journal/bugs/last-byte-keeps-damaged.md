# A node with no byte left may not delete `damaged/`

**Group.** Disk space was not counted or not freed.

**Found by** a model, trying to break the fix for [the refill that filled its disk](refill-fills-the-disk.md), on real processes.

**How it showed.** Another program filled the disk during a refill. `damaged/` stayed in two of three runs, although the other two nodes had all the data.

**Cause.** There were three. Free space is measured on the log's thread, which waits for room, so the node never saw that it was full. The deletion needed a bulk thread, and those wait too.
And the control group and the oracle had to be refilled first, which needs the log: only a bucket's leader says that it is safe without a node.

**Fix.** A disk on which a write waits for room counts as full. The deletion has a thread of its own. Only buckets count, since the other two groups can be rebuilt with no survivor.

**Test.** `ReserveTest.damagedDataGivesWayWhileAllWritesWaitForRoom` fails without the first part, and without the third. The script on real processes passed 2 of 3 runs with the first two, and 6 of 6 with all.

**Cost.** None.

**Not covered.** No test shows that the deletion needs its thread.
