# A hold that was named like a backup's served a torn value

**Group.** Two cases were taken for one.

**Found by** a model tester that read [the fix for other holds](hold-serves-overwritten-torn-value.md), and showed it on real processes.

**How it showed.** After a repair and `doubts keep --all`, the changes up to the hold `backup-before-repair` had the torn value.

**Cause.** That command frees a backup that waits, and every hold that began with `backup-` counted as a backup's.

**Fix.** The whole name must be one that a backup makes.

**Test.** `DoubtsBesideOtherWorkFaultsTest.anOperatorsHoldIsNoBackupsWhateverItsName` failed without it.

**Cost.** None.
