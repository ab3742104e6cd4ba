# A listener that always hung on one key stopped all of a combiner's queues

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on e1b9a144.

**How it showed.** The other queues stopped within 10 s.

**Cause.** Each second's additions are a notification of their own, so the hung queue took one more of the worker's places each second.

**Fix.** `FoldTurns` counts a queue's overdue folds as strays. With two, its other folds fail at once.

**Test.** `StuckRunsTest.aQueueWhoseFoldsAllHangLeavesPlacesToTheOthers` failed without the fix.

**Cost.** A worker with a concurrency of 2 or less is still held up until the deadline.
