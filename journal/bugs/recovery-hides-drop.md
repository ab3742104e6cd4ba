# A bucket that missed a recovery kept a dropped observer's notifications

**Group.** Two cases were taken for one.

**Found by** a model, as the price of the fix in [redefinition-hides-drop](redefinition-hides-drop.md).

**How it showed.** A bucket could commit nothing during a recovery of the control group, a drop, and an equal definition. Afterwards it still had its 4 of the 12 old notifications.

**Cause.** A recovery can forget an observer, which a worker then defines again. So an equal definition from a later generation kept the backlog, and nothing said whether a drop had come between.

**Fix.** From feature level 5, the definitions carry the version at which a drop was last ordered. The backlog stays only if the bucket has missed none.

- To take a forgotten observer for a dropped one needs no field. It lost, since it gives up notifications that are kept today, and the old rule must stay for old log entries anyway.
- A version for each dropped name is exact, but grows without a bound in the table's header.

**Test.** `ShelfFaultsTest.aBucketAppliesADropAndARedefinitionThatItHearsOfTogetherWithARecovery` was the known issue, and failed without the fix. `PendingTest` has the rule, and `ObserverCatalogTest` the feature level.

**Cost.** One number. A drop of any name counts. So a bucket that misses it, and a recovery that forgot another observer, loses that one's backlog, as each bucket that hears of the recovery in time does.

**Not covered.** A drop that is ordered before the last node has left 0.4.0 is not recorded, since replicas would disagree about it.
