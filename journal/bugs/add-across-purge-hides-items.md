# A transaction across a purge committed items that nobody could claim

**Group.** A record was missing or forgotten.

**Found by** a model tester. A transaction added 100 items to a queue of 128 rows. Before its commit the queue was purged, and a worker opened it with no number, which stored 16. About 13 items could be claimed.

**Cause.** Sweeps deleted the number of rows. [The first fix](purged-queue-hides-items.md) let them, and had clients guess it from the contents, or store it again. No guess can be right if the contents are not committed yet, as here.
The same guess failed for an index with only named groups, which only a scan of the whole store finds, and for a read-only user of an empty index. It also
[hid terms after an old user's write](old-handle-stores-wrong-rows.md), and [stopped a small queue's workers](opener-changes-small-queues-rows.md).

**Fix.** One rule, in the nodes, so that it holds for clients of every language and release: no sweep deletes the key (`RowCounts`). `SweepPlans.takes` has it, so recoveries and refills that repeat a sweep keep it too.
A rewind may put an earlier number back, since the items that it brings back need that, but it deletes none.

**Options that lost.**

- Sparing the key only from expiry leaves this bug, which takes a `delete`.
- Having each writer lock the number makes all writers of a queue conflict.
- A reserved row breaks stored queues, and the rights of limited certificates.

**Tests.** `FailedCallsTest.noSweepDeletesANumberOfRows`, `DeletionsTest.noRuleNorItsRepetitionTakesANumberOfRows` and `test_a_purge_hides_nothing_that_a_transaction_across_it_writes` failed without the fix.
`aRewindBringsBackTheNumberOfRowsWithTheItems` guards against sparing too much.

**Cost.** A purge leaves one key, which must be deleted by name before the queue can get another number. A user's own column `rows` in a row that ends in `#queue` or `#index` is spared too.

**What was left,** until [a later fix](lost-number-of-rows-is-guessed.md). The number can still be gone: a node of 0.5.0 swept it, a transaction deleted it, or its bucket was opened empty. The first fix's guards stay for that, with their gaps, since nothing else records the number.
Opening the queue or index once with its true number mends it for good.

**What failed.** We had the opener of an index without a number scan the store for its groups. That passed `test_an_index_whose_number_is_gone_hides_no_named_group`, which is expected to fail.
But a new index has no number either, so each creation reads every key of the cluster. On one node with four shared cores that took 3.5 to 4.3 s with 6 million small keys, and 4.5 to 5.8 s with 9 million.
At that rate it outlasts the default timeout from about 50 million keys a node, and it needs every bucket. So it was undone.

Sampling each group as it is used takes 1,024 listings a group, and an index may have one for each site. Neither sees items that have yet to commit: such a queue is stored just as one that never existed.
