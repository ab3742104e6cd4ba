# An abandoned standby left its feed at the source

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** After a recovery and `standby abandon`, the feed stayed at a source that was up.

**Cause.** The control group's leader dropped the feed only if it had itself followed the source. A stopped standby's new leader never has. By reading, the feed also went before the order to abandon was durable.

**Fix.** Any leader drops it, by the job's record, once the table shows that the job is being undone.

**Test.** `StandbyFaultsTest.aRecoveredOneThatIsAbandonedDropsItsFeed`, which failed without the fix.

**Cost.** None. If the source can't be reached then, the feed still ends only at its limit.
