# A refill repeated observers' runs, and the report warned only of lost ones

**Found by** reading the design. A model tester showed it on real processes.

**How it showed.** A backup had 1,000 pending notifications, whose runs then committed. After a refill, 491 ran again.

**Cause.** Only the lost bucket had recorded those runs.

**Fix.** The repetition [has none](../beyond-any-fix.md#runs-that-are-repeated-or-lost). A refill now says of each observer that it may run twice for a change.

**Test.** `RecoverCommandTest.theReportNamesWhatIsLeftOfATransactionAndTheObserversThatMayRunAgain` for the report. The tester's script still shows the runs.

**Cost.** None.

**Looked at again,** by a model, on paper. Reports could tell the control group that the bucket's backlog was once empty after the backup, and a refill could then leave the notifications out.
But what those runs wrote in the lost bucket is gone, and only their repetition brings it back. So that trades repeated runs for lost ones.
