# A recovery makes commits in flight unknown, on sound buckets too

**Found by** a model tester, before 0.4.0. It is open.

**How it shows.** Python's commits that were in flight when the store heard of a recovery ended as unknown within 0.5 s, of a timeout of 60 s.
Their bucket had lost nothing, and `store.outcome` then answered. No answer was wrong. Java's direct commits do the same.

**Cause.** A client sends nothing more for a transaction of an ended generation. Python's `Cluster.commit` asks for the outcome only in that generation,
and Java's `Commit.decide` takes the `Voided` answer as unknown. The [wire format](../../docs/internals/wire-format.md) says so too.

**Considered, and not tried.** Asking the primary in the new generation, as `store.outcome` does. `transact` would then return or run again on that answer by itself.
But the start may come from an oracle that was given up, and the primary knows a transaction only by its start. That this answer is always about
the right transaction, at every stage of a recovery, was not shown. Unknown is never wrong, so it stays.

By reasoning, it is unsafe if the oracle was rebuilt: two oracles can give one start to two transactions with the same primary. `store.outcome` has that risk too, which nobody has reproduced.
It is safe if the oracle was kept. So a fix would have each generation say so, and both clients ask only then.

**Test.** `GenerationFaultsTest.aCommitInFlightOnASoundBucketLearnsItsOutcome`, expected to fail. Python has no test of it.
