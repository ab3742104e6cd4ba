# On a full disk, the history of one very busy key keeps its space

**Group.** Disk space was not counted or not freed.

**Open.**

**Found by** a model tester of [the fix for refused pieces](piece-refused-for-ever.md), on a real node.

**How it showed.** One key was overwritten 300,000 times under a long retention time, and the disk filled. The time was cut and the key deleted, but 277 MiB of dead tables stayed with 252 MiB free, and writes were refused.
More room freed them at once. The same writes over 1,000 keys were freed in 20 s.

**Cause.** RocksDB compacts all tables of a level that share a key together, and asks for as much room as it reads, though it would write almost nothing here.

**No fix was tried.** A step would have to begin without the room that it may need. If the versions were live after all, it would fill the disk and stop all flushes, which is worse.
Giving up the spare file for such a chain would only move the limit.

**Test.** `PiecewiseCompactionTest.deadVersionsOfOneKeyGoThoughTheyExceedTheRoom` is expected to fail.
