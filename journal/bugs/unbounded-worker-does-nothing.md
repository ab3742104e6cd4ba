# A worker with the largest concurrency took no work

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** `run(name, Integer.MAX_VALUE, ...)` did nothing, with no error.

**Cause.** Two sums in `Feed` overflowed.

**Fix.** `ObserverWorker` bounds the concurrency, which the manual gives as a maximum.

**Test.** `StuckRunsTest.theLargestConcurrencyTakesWork` timed out without the fix. The script now exits 0.

**Cost.** None.
