# Legal long keys exhausted the heap

**Group.** Memory or size had no bound.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** 20 transactions of 7,500 keys, or 60 of 500, with columns of 8,000 bytes ended nodes of 512 MiB in 9 runs of 9. With the same bytes in the values they did not.

**Cause.** Nodes make room for a transaction's locks, but its end needed its keys twice more. Each rollback logged its key on every replica, also where the prewrite had been refused.
Each rollback and secondary commit waited in the leader's memory until it was applied. Heap dumps had about 50 MiB of log entries and 40 of requests beside the locks.
A leader also rolled back all of a dead owner's locks at once, with their keys.

**Fix.** For a key of over 1 KiB:

- The rollback of a lock is logged as `UNLOCK`, with the lock's number, as a commit is. That needs feature level 4.
- A rollback that neither ends a lock nor decides leaves no marker, as on a full disk, unless a prewrite of the key may be waiting for the disk.
- A rollback or a secondary commit is answered at once. If it is then lost, the leader asks the primary, as for a short one that wanted no answer.

The bound was 128 bytes at first, with no such exception. A second model tester showed that an ordinary conflict on URLs then left locks, for which 9 reads of 25 waited over 1.4 s:
a rollback overtook its prewrite inside the leader. Columns of 1,000 bytes had ended no node.

One budget for all lost, by reasoning: the work that frees locks would then wait for the memory that they hold.

**Test.** `LongKeysTest`: three of its cases failed without the fix, and two more with its first form. With it both of the tester's loads ended no node, in one run each, and at most 172 of 208 MiB were live.

**Cost.** A new kind of command. A long key's prewrite that comes after its rollback takes a lock, which expires in 1.5 s. So does one that waits for the answer about an earlier lock. Until an upgrade is finished, rollbacks of locks still log their keys.
