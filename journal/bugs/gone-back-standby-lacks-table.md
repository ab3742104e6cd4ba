# A standby that went back to an earlier snapshot lacked a table of it

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** A recovered standby was promoted with an earlier snapshot. A table that the source had dropped since was gone, and a sweep deleted its keys.

**Cause.** Going back changed the keys, and left the tables of the later snapshot.

**Fix.** The catalog goes back too. If the standby may have forgotten a table of that snapshot, it does not go back, and the bucket that is behind refuses its keys. The observers and expiry rules of a table that comes back this way do not come back.

**Test.** `RecoveredStandbyTest.aPromotionThatGoesBackHasTheTablesOfThatSnapshot`, which failed without the fix.

**Cost.** A bucket's keys are in doubt, where it could have gone back, if the source forgot any dropped table between the two snapshots.
