# Many small locks ended nodes

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** Sixteen transactions of 100,000 small keys at once ran nodes of 512 MiB out of heap. Where none ended, hardly any transaction committed.

**Cause.** A lock counted as its key, primary and value, about 60 bytes here. Its objects take about 300 more. At the limit every transaction held a part
of the memory, and all waited, the oldest too.

**Fix.** `Locks.bytesOf` adds 320 bytes, and the room for one transaction has grown by as much for each key. `LockMemory` lets the oldest
transactions go on first: see [lock memory](../lock-memory.md).

**Test.** `FullHeapTest.smallLocksAreRefusedBeforeTheyFillTheHeap`: without the fix the node ended. `LockMemoryTest`: without it the youngest transaction was let in.

**Cost.** A small node holds about 200,000 locks. Transactions that wait for room longer than their timeout fail with "has no memory for more locks": with all three
nodes and the client on four busy cores, only 0 to 2 of those 16 committed in time. Frames have a new hint, `lock_favoured`, which 0.3.0 ignores.
