# Keys from a backup were served though their transactions had lost writes

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** One bucket came back from a replica without a transfer, and another from a backup with it. The rows showed 100 and 40, and nothing was listed. By a tester's reasoning, `--open-empty` on a restored cluster listed no restored key either, which the simulator confirmed.

**Cause.** Backups have no footprints, so loaded keys counted as written alone.

**Fix.** A loaded key is in doubt if it was written in a time that another range lacks, whichever of the two came first.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aBackupsKeyIsRefusedIfAnotherBucketLacksItsTime` failed without it. So did `aBucketThatIsOpenedEmptyLeavesRestoredKeysInDoubt`.

**Cost.** Sound keys of that time are refused too. If the load came first, that is all its keys: after `--open-empty`, all that a restored cluster has not rewritten.
