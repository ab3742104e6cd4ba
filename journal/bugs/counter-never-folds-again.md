# A counter never folded again once its executor had been full

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** A `Store` had a bounded executor that was full for a few seconds. One `Counter.add` threw `RejectedExecutionException`, and the row then grew to 29,900 columns, against 101.

**Cause.** `add` noted that a fold was under way, and only the fold's end cleared that.

**Fix.** A refused fold counts as a failed one: the addition stands, and a later one folds.

**Test.** `StoreTest.aCounterTriesAgainToFoldAfterItsExecutorHasRefused`, which fails without the fix.

**Cost.** None.
