# A node that missed large transactions ended while it caught up

**Group.** Memory or size had no bound.

**Found by** a model, while it fixed [the counting of locks](many-small-locks.md).

**How it showed.** Five transactions of 64 MB, each on one row, committed in turn while a node of 512 MiB was down. It ran out of heap when it came back.

**Cause.** Its buckets caught up side by side, so it held locks at once that the others had held one after another. Leaders do not ask a lagging replica whether it has room.

**Fix.** Beyond `lock-bytes`, `LockIntake` takes old entries only for the bucket with the most locks. It also puts off a snapshot whose locks do not fit beside those that
the node has. Leaders send both again.

**Test.** `FullHeapTest.aNodeThatMissedLargeTransactionsInSeveralBucketsCatchesUp`. Without the fix the node ended. The rule for snapshots is reasoned, and has no test.

**Cost.** Such a node catches up one bucket at a time: 30 s for these five, on a busy machine. A snapshot's offer has a new hint, `lock_bytes`, which 0.3.0 ignores.
