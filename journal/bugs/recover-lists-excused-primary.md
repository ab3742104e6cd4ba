# A recovery listed a transaction whose primary's bucket was only away

**Group.** A rule missed a path or another feature.

**Found by** the simulator: seed 8015810 at c30eb61f.

**How it showed.** The report called a transaction rolled back by the recovery, and perhaps acknowledged. Its primary's bucket was never lost, and had rolled it back.

**Cause.** That bucket had been without a leader, and [excused](../clean-up-beside-a-lost-bucket.md). So the safe point passed the transaction's other lock, whose own bucket was then lost.
The recovery [asked as a holder](recover-lists-sound-primary.md) only if the lock's bucket was excused, and heard "too old".

**Fix.** It does so if either bucket is excused. Every commit with a lock in an excused bucket is remembered, and the primary is such a lock.

**Test.** `CleanUpFaultsTest.aRecoveryListsNoTransactionThatAnExcusedPrimaryCanDecide`, with a commit and with a rollback.

**Cost.** None. If the excusal has ended before the recovery begins, the transaction [is still listed](recover-lists-old-lock.md).
