# A refill repeated observers' runs, and the report warned only of lost ones

**Found by** reading the design. A model tester showed it on real processes.

**How it showed.** A backup had 1,000 pending notifications, whose runs then committed. After a refill, 491 ran again.

**Cause.** Only the lost bucket had recorded those runs.

**Fix.** The repetition [has none](../beyond-any-fix.md#runs-that-are-repeated-or-lost). A refill now says of each observer that it may run twice for a change.

**Test.** `RecoverCommandTest.theReportNamesWhatIsLeftOfATransactionAndTheObserversThatMayRunAgain` for the report. The tester's script still shows the runs.

**Cost.** None.
