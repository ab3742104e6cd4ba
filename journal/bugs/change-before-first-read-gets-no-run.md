# A change during an observer's run got no other run

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With no fault. A function did `tx.put(total, counter.get())`. Its key changed again 2 s before it returned. Both notifications were cleared, and the total stayed stale for good.

**Cause.** A run's commit clears the notifications from before its start. A transaction takes its start with its first read, or else in its commit. So a function that read
from elsewhere, such as a counter, a snapshot or a cache, began only after its work.

**Fix.** The worker takes the start before it calls the function. `transact` still starts late: its reads and writes are those of a transaction that began then, and the manual now says when that is.

**Test.** `ObserversTest.soDoesOneBeforeTheRunsFirstRead`, which fails without the fix.

**Cost.** A run's first read no longer goes along with its start: up to one more round trip. Not measured.
