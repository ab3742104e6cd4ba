# After a recovery, a continuous backup deleted restore points under a forgotten order

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** One node of three was down while the operator raised `--keep`, or stopped the backup. The other two were then lost. The recovered cluster went on with the old time, and deleted the points that had the only copy of the lost commits.

**Cause.** A rebuilt control group stops sweeps and holds old versions, since it may have forgotten orders. It left the continuous backup alone. A change of the times was also acknowledged before the nodes had it on their disks, as was a standby's new source.

**Fix.** The job is marked to keep all points. It goes on adding them, and `recover` and `status` ask for the command again, which takes the longer of the two known times unless it has `--keep`. The carrier prunes by the newest confirmed table, and not by the job that it began with. An order that joins a job waits for the disks.

Pruning by the time in the backup's own catalog would have covered a longer `--keep`, but not a forgotten stop.

**Test.** `RecoverCommandTest.aContinuousBackupDropsNoPointAfterTheControlGroupWasLostUntilItIsOrderedAgain` and `ForgottenOrdersFaultsTest.aLongerTimeForRestorePointsIsAcknowledgedOnlyOnceTheNodesHaveIt`, which failed without the fix.

**Cost.** The backup's storage grows, and `status --check` fails, until the operator acts. A joining command waits for one sync on every node.
