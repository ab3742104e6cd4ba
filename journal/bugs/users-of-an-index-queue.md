# Serializable workers that shared only an index ran one at a time

**Group.** Work starved, or waited in a circle.

**Found by** a model tester. Each of 100 workers listed and wrote its own terms, and read busy keys of its own. In 50 s there were 348 commits and 21 timeouts, against 1,809 and none with the client of 0.5.0. It was never released.

**Cause.** The fix for [starving readers](slow-serializable-reader-starves.md) took turns on all reads, and a listing's turn is its whole row. So each worker took all rows of the index, and one of them for itself alone.

**Fix.** A transaction takes all its listed rows only once a listing has changed. That gave 1,805 commits and no timeout.
It was not enough where others change the workers' listed terms 50 times a second: 299 commits and 7 timeouts, against 1,365 and none. So one that also writes in a listed row waits for eight changed listings, which gave 1,069 commits and no timeout.

**Test.** In `SerializableFaultsTest`, `aSlowReaderOfBusyKeysHoldsUpNoWriterOfARowThatItHasListed`, which failed without the fix, and `oneThatWritesWhereItListsTakesAllRowsOnlyAfterEightChanges`. Both have twins in `test_ranges.py`.

**Cost.** A transaction whose keys and listings are both busy may need one more run.

**Still open.** One that lists a busy index and writes in it needs time for nine runs, and otherwise starves as in 0.5.0. Turns on ranges would cure that, but need a new request.
Its test is `oneThatWritesWhereItListsCommitsWithoutTimeForNineRuns`.
