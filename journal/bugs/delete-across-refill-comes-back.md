# Keys that a `delete` took from a refill came back at the next recovery

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** A `delete` waited for a refill, and took its keys while one replica was paused. The other two were lost. The report said that the cluster would repeat it, but 148,496 keys were served again.

**Cause.** Refilled keys are newer than the deletion, which reaches them by its list of refills. The recovery's plan left that list out.

**Fix.** The plan has the list, and both the hiding and the repeat go by it.

**Test.** `LostSweepsFaultsTest.theRefilledKeysThatADeletionTookStayGoneThroughTheNextRecovery`, which fails without the fix.

**Cost.** None.
