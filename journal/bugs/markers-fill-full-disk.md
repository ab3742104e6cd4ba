# Markers take room on a full disk unchecked

**Group.** Disk space was not counted or not freed.

**Found by** a model, reading what may use the reserve. It was shown in the simulator only.

**How it showed.** 400 rollbacks of long keys logged more on a full disk than deletions may. Beside a lost bucket, a node with no byte free wrote a marker for each recent commit.

**Cause.** Neither asked `Reserve`. Every put that a full disk refuses is rolled back, so refusing puts did not stop the growth.

**Fix.** Where a bucket needs a full node, a rollback that neither ends a lock nor decides a transaction leaves no marker. That is safe, since such rollbacks may be lost anyway:
a commit with several copies is given up by a check at its primary, which does decide. Such checks that find no lock get a sixteenth of the reserve for each retention time, and then wait (`MarkerShare`).
The pass that marks commits takes a quarter of what is free, and goes on from the same key once there is room.

**Test.** In `ReserveTest`, `rollbacksTakeNoMoreOfTheReserveThanDeletionsMay` and `aLostBucketMakesNoFullNodeWriteMarkers` were expected failures.
`markersThatRanOutOfRoomAreFinishedBeforeCleanUpGoesOn` and `aPrewriteThatComesAfterItsUnmarkedRollbackLeavesNothing` are new, and so is `checksThatFindNoLockTakeOnlyAShareOfTheReserve`, where none was refused without the fix.

**Cost.** Once that sixteenth is taken, a refused commit through a coordinator ends as unknown, and questions about outcomes wait. A prewrite that comes after its unmarked rollback leaves a lock until that expires. While the pass waits, that node's clean-up waits too, until it gets room or the lost bucket is back.
