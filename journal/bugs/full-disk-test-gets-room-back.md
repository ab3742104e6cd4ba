# A test's full disk did not stay full

**Group.** The test was wrong.

**Found by** CI, which failed in `FullDiskTest.aFlushGoesOnAfterALongTimeWithoutRoom`.

**How it showed.** A flush that should have waited for room returned at once.

**Cause.** The test was wrong. As the disk fills, a node fits its compactions to the free space, and RocksDB then writes a new file of options and deletes the oldest. If the filler ended between those two steps,
20 KB came back, which is enough for a flush of one row. A loop of fills showed it 4 times in 250, each time with the unfinished file in the folder. The flushed row was there after a restart in all four.

**Fix.** The four tests that expect a write to wait first let compactions end, fill all but 1 MiB, and wait until the node has its smallest sizes. Only then do they take the rest. Their assertions and limits are unchanged.

**Test.** The same loop, which now demanded that no byte comes back for half a second, passed 600 times.

**Cost.** None.
