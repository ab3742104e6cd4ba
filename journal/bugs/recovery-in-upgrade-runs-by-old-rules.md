# A recovery in the middle of an upgrade ran by the older release's rules

**Group.** Two releases met.

**Found by** reading, and then by a tester, which is a model, on real processes.

**How it showed.** With one node still on 0.6.0, a recovery served half a transaction and listed nothing. In another run, timestamps went back by 4.6 s when the node that had rebuilt the oracle lost its disk.

**Cause.** Each protection was gated on the feature level, and the lost nodes held that down. The simulator's checker excused such recoveries.

**Fix.** `recover` refuses to plan until every node that is left runs its release. The plan names that level. The control group is rebuilt and the lost nodes are removed, and nothing else happens until the level has risen. During an upgrade, new nodes refuse an older command's plan, and any refill. The branches for a recovery at a lower level are deleted, and so is the checker's excuse.

A review after the upgrade was the other choice. It would have served the halves until then, and needed new code in each release.

An older command that reaches only older nodes still begins a recovery by their rules. If that is 0.6.0, new nodes do no part of it until the upgrade has ended.

**Test.** `RecoveryInUpgradeTest`, from levels 6 and 7, with and without the control group. Its tests of the two refusals failed without the fix.

**Cost.** The operator restarts the remaining old nodes first, and can't go back to the old release afterwards. Writes from before level 7 don't say which other rows they touched, so those from about the retention time before the loss can all be in doubt: on real processes, an intact key was refused for that.
