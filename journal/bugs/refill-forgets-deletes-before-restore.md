# After a restore in place, a refill brought back keys that were deleted before its backup

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Monday's backup, a `delete`, Tuesday's backup, and a rollback to Tuesday's in the same cluster. A refill from Monday's then served 225 deleted keys.

**Cause.** A refill ignored every deletion before the last whole restore, whichever backup that had loaded.

**Fix.** A restore undoes only the deletions that had not ended by its backup.

**Test.** `LostSweepsFaultsTest.aRestoreUndoesOnlyTheDeletionsAfterItsBackup`, which fails without the fix.

**Cost.** None.
