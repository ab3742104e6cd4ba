# A cluster that was restored whole stops serving at its upgrade (open)

**Found by** a model tester, on the fixes for 0.3.0.

**How it showed.** 0.3.0 had restored it from a backup of a cluster where a `restore` of 0.2.0 once failed. At the upgrade's end it served no key,
until `restore --abandon`, which lost nothing.

**Cause.** Backups of 0.2.0 and 0.3.0 hold the mark of 0.2.0's restore as a key. The guard against unfinished restores can't tell a mark that was
restored from one that was left. The guard stays, since without it half a restore is served as whole.

**Fix.** None yet.

**Test.** `known-issues/members/mark-travels-in-backup.sh`, which is expected to fail.

**Cost.** None.
