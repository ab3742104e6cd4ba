# A standby's recovery hid the buckets that had no survivor

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes.

**How it showed.** `recover` and `recover --open-empty` exited with 0. `status` named no lost range, and advised a promotion.

**Cause.** No range counted as lost during a whole restore, which fills all. A standby is one, but copies no more after its recovery.

**Fix.** A leader says which of its closed buckets no restore is filling. `recover` and `status` name those, and advise starting the standby again if its source is alive. `recover` exits with 1.

**Test.** `StandbyTest.itsRecoveryNamesTheRangesWithoutASurvivorAndCopiesThemAgain`.

**Cost.** None.

**Not covered.** After a promotion, the source's backup can't refill those ranges, as it is another cluster's. Its keys must be restored elsewhere and imported.
