# A conflict with a transaction that had long committed

**Group.** Two cases were taken for one.

**Found by** `SlowClusterFaultsTest.aClusterGetsOverADeadNodeAndAPowerLoss`, when [another fix](slow-voter-tells-nobody.md) had shifted its timing.

**Cause.** A writer that meets a secondary lock asks the primary once. If that bucket had no leader just then, the lock counted as a live one, and the writer got a conflict. Its owner had committed 11 s earlier.

**Fix.** The writer is told to try again, as for any bucket without a leader. If that lasts, its commit ends as unavailable, and it holds its other locks until then.

**Test.** `LingeringTest.aLaterWriterMeetsNoConflictWhileThePrimaryHasNoLeader`.
