# A Python commit that spanned a promotion, a restore or a refill ended as unknown, for good

**Group.** Nothing that is left can know.

**Found by** a model tester, on real processes, every time.

**How it showed.** After 24 s it raised `UnknownOutcomeError`, and `outcome` could only say "too old". Nothing had been written.

**Cause.** A coordinator can't know whether another has a copy of the commit, so it leaves the verdict to the primary. That gives none for a start below its bucket's horizon.

**Fix.** In two steps.

1. The coordinator adds that its own copy was refused as too old before it sent a decision. If no other copy may have arrived, Python raises `TooOldError`, and `transact` runs the function again.
2. That left a commit that was sent twice, which is usual for one that waits for a refill, and any that Java had handed over. The primary can't simply say "not committed" below its horizon: an undone restore clears the rows, and with them the record of an earlier deletion.
   So a bucket now [remembers from which start on its outcomes are whole](../long-outcomes.md#after-a-restore), apart from the horizon.

**Tests.** `test_restores.py`, `RestoreFaultsTest.aTransactionThatBeganBeforeItIsToldThatItDidNotCommit` and `VerdictTest`. The planted bug `outcome-outlives-clearing` guards the other side.

**Cost.** A comparison for each commit.

**What is left.** A transaction that began before its primary's bucket was *recovered* may have committed on the lost disks, and stays unknown.

**A sibling.** Another model tester saw 200 to 300 Python commits hang for 25 s after a recovery of the oracle, and end as unknown. They had waited for their start, and got one that was already too old. With this fix, none of 1,275 was late in one run of its script.
