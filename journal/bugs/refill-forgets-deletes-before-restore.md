# After a restore in place, a refill brought back keys that were deleted before its backup

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Monday's backup, a `delete`, Tuesday's backup, and a rollback to Tuesday's in the same cluster. A refill from Monday's then served 225 deleted keys.

**Cause.** A refill ignored every deletion before the last whole restore, whichever backup that had loaded.

**Fix.** `Deletions.outlasts` goes back from restore to backup, and a deletion counts if it lies on that path. The restore's plan says whether its backup is the cluster's own. Another's ends the path.

**What failed.** The first fix compared only timestamps. A second model tester showed that it lost keys: after a `delete` and a restore of another cluster's later backup, a refill loaded nothing.
It also let a restore undo a deletion for good, though a later restore had brought that history back.

**Test.** `LostSweepsFaultsTest.aRestoreUndoesOnlyTheDeletionsAfterItsBackup`, which fails without the fix. `DeletionsTest` has the second tester's cases, and was written with their fix.

**Cost.** `RestorePlan.own`. A restore that an earlier build recorded counts as another cluster's.
