# A serializable transaction that listed a busy index never committed

**Group.** Work starved, or waited in a circle.

**Found by** a model tester. It took 2 s, beside 200 small writes a second.

**Cause.** It needed one run for each of the index's rows.

**Fix.** The same as for [a reader of many keys](slow-serializable-reader-starves.md). The largest index has 1,024 rows, which with one written key was already over the old limit of turns.

**Test.** The cases of that bug's tests that list 1,024 rows. They failed without the fix.

**Cost.** Writers of the index wait for its last run.
