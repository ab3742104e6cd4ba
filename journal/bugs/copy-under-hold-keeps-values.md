# A replica that is copied during a hold keeps deleted values

**Group.** Disk space was not counted or not freed.

**Found by** a model, by reading.

**How it showed.** A copied value that was deleted before the hold's snapshot was still in a table a day later.

**Cause.** Compactions drop versions by their stamps. A copy gets stamps above the node's newest, and the hold keeps the floor below those.

**Fix.** If the floor has not passed the stamps of the step before, a step of erasure first prunes its range. Each version that is cleared, or replaced by a commit below
the safe point, gets a tombstone with its own stamp. A lookup in RocksDB ends in the newest table that has the key, so the same batch writes the key's later versions again.
The step then waits for older exports, whose snapshots keep the values in the tables.

A key whose later versions take over 8 MiB, or over a stage, was at first left to the floor. `LongBurials` now writes them in several batches, oldest first. In between, newer tables
hold older entries of the key. So its lookups go through an iterator, which merges all tables, and the floor waits. The state names the key until the last batch, and a start finishes it.

| also weighed, by reading | why not |
|---|---|
| One batch of any size | A key that is written 1,000 times a second for a day has tens of GB. |
| Only the tombstones, and iterators until a compaction has merged them | The floor would have to wait for that compaction, which may wait for room. Below the floor, RocksDB sets a version's stamp to 0, and a tombstone in a newer table would then hide it. |
| A special value in place of the tombstone, which sends a lookup to the iterator | It needs no state, but has the same danger, and a clear does not cover what was written after it. |

**Not covered.** If the disk has no spare room for a second copy of the key's versions, they are still left to the floor, and health fails after a quarter of `erase-millis`. The *name* of
a key that was copied during a hold stays in its tombstones until the hold ends.

**Test.** `ErasureTest`, where the case was an expected failure. `RowsModelTest` also runs with a floor that never rises. Both fail if the later versions are not written again.
For a long history, `ErasureTest` crashes, writes and clears between two batches. Those cases failed without the iterator, without the finish at a start, and without the check for a clear.

**Cost.** Under a hold, or a retention time longer than the time between two steps, each round reads the tables once more. A bucket that has moved away gets a tombstone for each version.
The node's writes wait while a batch is made. Clean-up waits while a long history is written. Not measured.
