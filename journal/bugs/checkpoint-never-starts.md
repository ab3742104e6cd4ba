# A node could not load its own checkpoint

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** After one transaction of 64 MB on one row and a clean stop, nodes of 512 MiB ran out of heap at every start.

**Cause.** The checkpoint was on the heap three times. Wrapping a direct buffer in a `ByteString` does not keep it off the heap: this protobuf copies it.

**Fix.** `Rows.readCheckpoint` reads it into native memory, `Fields` takes it apart there, and `States` reads the locks one at a time.
A long log batch, which may hold a whole state, is read in the same way (`LongBatches`). A folder in which 0.3.0 ran out of heap at its start then opened and served.

**Test.** `FullHeapTest.theLargestTransactionsLocksAreSentAndLoadedAgain`. Without the fix node 1 ran out of heap at its start.

**Cost.** No change of format. A checkpoint is still one value, and passes through native memory, so the process can [exceed `--memory`](../lock-memory.md#still-open).
