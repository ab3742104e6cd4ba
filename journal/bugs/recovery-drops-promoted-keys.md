# A recovery gave up a bucket whose survivor had missed the promotion

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** A node of a standby was down during the promotion, and the other two replicas were then lost. The survivor had all 1,000 keys, but the recovered cluster had none.

**Cause.** The survivor's bucket was still closed, and the job that would have opened it had ended. A closed bucket with no job counts as awaiting its data.

**Fix.** A rebuilt bucket whose own log says that it has a whole snapshot of that job takes the missed step, and opens. An ordinary restore's closed survivor may lack pages, and stays closed.

**Not covered.** If clean-up has passed the promotion's snapshot by then, the bucket keeps what it had copied of the next one, and lacks the source's pending notifications. Both lie within what the recovery reports as in doubt.

**Test.** `StandbyFaultsTest.aSurvivorThatMissedThePromotionKeepsItsKeys`, which failed without the fix.

**Cost.** None.
