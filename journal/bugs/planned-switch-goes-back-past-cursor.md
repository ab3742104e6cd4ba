# `standby promote --after` succeeded without the cursor's commits

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes, in [the fix that lets a recovery follow a promotion](promotion-before-recovery.md).

**How it showed.** A standby's buckets had lost their majority. `promote --after CURSOR` waited for leaders, and the operator ran `recover`. The promotion went back to the survivor's snapshot, below the cursor, and the command exited with 0.

**Cause.** The cursor and the recovery were checked only before the order.

**Fix.** A planned switch gives no order while a bucket has no leader, so the standby can still be abandoned and started again. If a bucket is lost after the order and its recovery sets the promotion back, the command fails and says to keep the workers at the source.
To put the cursor in the order was weighed. The promotion could then only wait for ever, since it can't be abandoned.

**Tests.** `StandbyTest.aPlannedSwitchDoesNotBeginBesideABucketWithoutALeader` failed without the first check. `SetbackTest` covers only the second one's rule, and no test runs that race.

**Cost.** One `status` before the order.

**A gap in that fix.** Another model tester lost a bucket with no survivor after the order. The command returned with 0 once the other buckets served, just before the job failed. A promotion that is known to lack a bucket is no longer said to serve, so the command waits for its failure, until the other buckets have settled. The command also compares the final snapshot with the cursor.
`EarlyPromotionTest.oneThatLacksABucketIsNeverSaidToServe` failed without that.
