# A replica that is copied during a hold keeps deleted values

**Found by** a model, by reading.

**How it showed.** A copied value that was deleted before the hold's snapshot was still in a table a day later.

**Cause.** Compactions drop versions by their stamps. A copy gets stamps above the node's newest, and the hold keeps the floor below those.

**Fix.** If the floor has not passed the stamps of the step before, a step of erasure first prunes its range. Each version that is cleared, or replaced by a commit below
the safe point, gets a tombstone with its own stamp. A lookup in RocksDB ends in the newest table that has the key, so the same batch writes the key's later versions again.
The step then waits for older exports, whose snapshots keep the values in the tables.

**Still open.** A key whose later versions take over 8 MiB, or over a stage, is left to the floor. Written in several batches, its older versions would hide the newer for a while.
Health fails if the floor has not passed it within a quarter of `erase-millis`. `ErasureTest` has it as an expected failure.

**Test.** `ErasureTest`, where the case was an expected failure. `RowsModelTest` also runs with a floor that never rises. Both fail if the later versions are not written again.

**Cost.** Under a hold, or a retention time longer than the time between two steps, each round reads the tables once more. A bucket that has moved away gets a tombstone for each version.
The node's writes wait while a batch is made. Not measured.
