# A cluster that was restored whole stopped serving at its upgrade

**Group.** Two releases met.

**Found by** a model tester, on the fixes for 0.3.0.

**How it showed.** 0.3.0 had restored it from a backup of a cluster where a `restore` of 0.2.0 once failed. At the upgrade's end it served no key,
until `restore --abandon`, which lost nothing.

**Cause.** Backups of 0.2.0 and 0.3.0 hold the mark of 0.2.0's restore as a key, and the guard against unfinished restores took a restored mark for
one that was left.

**Fix.** If the table lists a whole restore that is done, the mark counts as absent. That restore began in an empty cluster, which 0.2.0's command
can't load into.

**Test.** `OldRestoreTest` failed without the fix. The script now exits 0.

**Cost.** None.
