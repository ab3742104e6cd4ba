# A recovery gave up a bucket whose survivor had missed the promotion

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** A node of a standby was down during the promotion, and the other two replicas were then lost. The survivor had all 1,000 keys, but the recovered cluster had none.

**Cause.** The survivor's bucket was still closed, and the job that would have opened it had ended. A closed bucket with no job counts as awaiting its data.

**Fix.** A rebuilt bucket whose own log says that it has a whole snapshot of that job takes the missed step, and opens. An ordinary restore's closed survivor may lack pages, and stays closed.

Clean-up could [pass the promotion's snapshot by then](recovered-standby-has-parts-of-transactions.md).

**Test.** `StandbyFaultsTest.aSurvivorThatMissedThePromotionKeepsItsKeys`, which failed without the fix.

**Cost.** None.
