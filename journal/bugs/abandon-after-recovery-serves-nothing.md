# A restore that was abandoned after a recovery left a cluster that served nothing

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Two disks of three were lost during a restore, and `recover` rebuilt every bucket from a survivor. `restore --abandon` exited 0, but all ranges had "lost their data". A new restore and a refill were both refused.

**Cause.** A bucket that is rebuilt during a restore awaits its data, since the restore may open without it. Only an opening ended that, though the restore had started over and found the whole cluster empty.

**Fix.** Each step of a whole restore says whether the bucket served until that began. Such a bucket serves again when it is released from a round that reached its loading after the rebuilding. It is a new field, set from feature level 4, so older logs replay as they did.
Clearing the mark at every release lost: it would open a bucket that had lost its keys before the restore.

**Test.** `RestoreFaultsTest.aRestoreThatIsAbandonedAfterARecoveryLeavesAnEmptyClusterThatServes` and `soItDoesIfTheControlGroupWasLostToo` fail without the fix. `aRangeThatHadLostItsDataAwaitsItAfterAWholeRestoreIsStartedOverAndAbandoned` guards the other side.

**A bucket without a survivor** has no step that says whether it served. So from feature level 6, the restore's record in the table keeps that a round found every bucket empty and none lost. `soItDoesIfTheBucketHadNoSurvivor` fails without that.
If another range had lost its data before the restore, or the bucket is lost before its first closing, nothing is recorded, and it stays closed.

**An abandon before all buckets had closed again** left a rebuilt bucket closed too. A rebuilt control group may have forgotten that the restore had opened, and only that closing shows it.
So from feature level 6 the order is recorded, and carried out once the recovery and the closing are done. Until then no bucket serves, even if only one is down.
The tests are `soItDoesBeforeTheRestoreHasClosedTheBucketsAgain` and the next, and the plant is `abandon-skips-second-closing`.

The tester also saw once that a refill's count includes the keys that it leaves out for a later `delete`. The loader counts what it sends. That is unchanged.

**Cost.** Two bytes in a step, and two in the table.
