# Clean-up was slow beside lost buckets (no bug found)

**Group.** Not traced.

**Found by** a model, in two [independent checks](../independent-check.md).

**How it showed.** 110 s after buckets had lost their quorums, the safe point was only 18 and 19 s past the loss, with 10 s of retention.

**Cause.** Probably the check's own reads. They wait for a lost bucket for up to a minute, at snapshots that are up to 20 s old, and an open snapshot holds clean-up back.
In the simulator, with 2 s of retention, the safe point was 3.5 s behind without such a read, 55 s behind after one had waited that long, and 3.3 s behind once it had given up.
The real runs were not traced.

**Fix.** None.

**Test.** `CleanUpFaultsTest.aReadThatWaitsForTheBucketHoldsUpCleanUpOnlyUntilItGivesUp`, which passes.

**Cost.** None.
