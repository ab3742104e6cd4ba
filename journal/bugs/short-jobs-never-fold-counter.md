# Short jobs never folded a counter

**Group.** A rule missed a path or another feature.

**Found by** a model tester. 1,000 jobs each added 20 times and closed their store. That left 20,000 columns, in both languages, and reads slowed without bound.

**Cause.** One addition in 1,000 starts a fold in the background, and closing the store cancelled it.

**Fix.** A `Counter` object waits for its first fold, for up to 5 s: Java in `add`, Python before the commit. That fold begins with 5,000 deltas, so that it commits something in time, and goes on with up to three of 50,000. Later folds stay in the background.

**Options that lost,** by reasoning.

- Waiting in `close` misses a program that exits without it, as Python's `multiprocessing` workers do.
- Folding on the caller's thread can wait for a turn that the caller holds. The store's executor may be full of such callers.
- Waiting for every fold costs long-running workers latency for nothing.
- Folding in `get` needs the right to write, and a short reader ends just as early.

**Tests.** `ShortJobsTest` and `test_a_job_folds_what_earlier_ones_have_added_before_it_can_end`.

**Cost.** A program that makes a new `Counter` for each addition waits for a fold once in 1,000. 1,000 transactions of 20 additions, each with a new `Counter`, took 2.3 to 2.6 s, against 2.3 to 2.9 before.
The tester's jobs now left 621 columns in Java, and 1,641 in Python.
