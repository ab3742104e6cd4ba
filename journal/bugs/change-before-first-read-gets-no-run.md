# A change during an observer's run got no other run

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With no fault. A function did `tx.put(total, counter.get())`. Its key changed again 2 s before it returned. Both notifications were cleared, and the total stayed stale for good.

**Cause.** A run's commit clears the notifications from before its start. A transaction takes its start with its first read, or else in its commit. So a function that read
from elsewhere, such as a counter, a snapshot or a cache, began only after its work.

**Fix.** The worker takes the start before it calls the function. `transact` still starts late: its reads and writes are those of a transaction that began then, and the manual now says when that is.

**What failed.** A second model tester found two regressions in that. A combiner's fold waits for its turn inside the function, so it now had an old snapshot and ran twice: it is a `LateStarter` again.
And the start took one of `maxTransactions` places, so runs could take them all from their functions' own `transact` calls, for good: runs now have places of their own.

**Test.** `ObserversTest.soDoesOneBeforeTheRunsFirstRead`, and in `StuckRunsTest`, `runsLeaveTheirFunctionsPlacesForTransactions` and `aFoldThatWaitsForItsTurnBeginsAfterTheOneBefore`. Each fails without its fix.

**Cost.** A run's first read no longer goes along with its start: up to one more round trip. Not measured.
