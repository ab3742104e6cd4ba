# A huge retention time ends the cluster

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** After `init --retention 999999d`, the safe point jumped to the year 2076 at the first lull. Every read and write was too old from
then on, and `status --check` passed.

**Cause.** `Timestamps.ofMillis` shifted the span out of a long, so the oracle subtracted a negative retention.

**Fix.** `ofMillis` saturates at 139 years. To refuse the value lost, since stored tables hold such values. The oracle also moves on to a fence that
is above it, so a cluster that 0.3.0 left in this state should serve its latest values again if its fence is before 2100. That part has no test.

**Test.** `NumbersAndClocksTest.aHugeRetentionKeepsEverything`. Without the fix all three values lost the old version.

**Cost.** None.
