# A recovery's report advises a rule that was dropped

**Group.** A report or advice was wrong.

**Found by** a model tester, on the fix, before any release had it.

**How it showed.** The report said to run again an expiry rule that the operator had dropped. Running it deleted 1,000 of 1,000 keys.

**Cause.** `RecoveryPlans.undone` listed every sweep that was not running, also those that were stopped, dropped or had failed.

**Fix.** It lists only those that were done.

**Test.** `ForgottenOrdersFaultsTest.theReportNamesTheFinishedSweepsThatASurvivorMayLack` now also drops a rule. Without the fix the report named it.

**Cost.** None.
