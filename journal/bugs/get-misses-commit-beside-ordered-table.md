# A read missed an acknowledged commit while an ordered table was written

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes of 0.7.0, with pauses of two threads. Without them, it saw no such order in 2,400 flushes.

**How it showed.** After a put in the default table, a get in a new snapshot gave the older value. A transaction appended to that and committed, so the put was lost.

**Cause.** The node's own lookups skip RocksDB's memtables, unless `Unflushed` names the key. It forgot a batch once a flush had covered any later sequence number, which was proof while one thread wrote. The index of names brought other writers. So a drain announced its keys, names were written, a flush passed, and the keys were forgotten before they were written.

**Fix.** `Database` has two ways in. Batches of versions are announced, and a flush goes by the sequence number after the last of them. `writeNotes` is for any thread, and tells the lookups nothing. `Owner` asserts that versions have one writer at a time, and the `storage` package lists who owns each piece of state.

**Test.** `TableLookupsTest.aFlushOfNamesIsNoProofThatABatchIsWritten` makes that order on a real RocksDB, and failed without the fix.

**Cost.** One more call into RocksDB for each drain.
