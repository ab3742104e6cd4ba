# A recovery undid a finished restore, and the cluster served as empty

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on real processes, 3 times of 3.

**How it showed.** One node of three died during a restore, which ended with 40,000 keys. The backup was removed, and the other two disks were lost. After `recover`, a scan gave no key and `status --check` passed.

**Cause.** The survivor's table had the restore running. The rebuilt control group went on with it, found no backup, and undid it before the buckets were rebuilt. They then heard only that they were released, and never that they had missed a part.

**Fix.** If a whole restore fails while loading, and the control group has been recovered since it began, a rebuilt bucket awaits its data. An operator's `--abandon` is treated as before.
The tester suspected the same of a later round. A test showed that such a round does not fail by itself: it waits, and says why.

**Test.** `RestoreFaultsTest.aRestoreThatFailsAfterTheControlGroupWasLostLeavesRebuiltBucketsClosed` reads an empty bucket without the fix.

**Cost.** If the restore had really never ended, the operator needs `recover --open-empty` before the next one.
