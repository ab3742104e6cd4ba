# Erasure after a move stops a node's writes

**Group.** Memory or size had no bound.

**Found by** a model tester, on real nodes, with a hold and an added node.

**How it showed.** A node that had given a bucket away wrote no rows for seconds at a time, for minutes. `status` called sound disks stuck, and up to 29% of transactions failed.

**Cause.** For each cleared key, pruning looked for later versions with an iterator that had no end. RocksDB passed all the cleared keys after it in that one seek.
So the work grew with the square of a bucket's keys, and it ran under the writer's lock.

**Fix.** `StoredVersions.in` ends with the span that is asked for. Pruning, long burials, lifts and mends all use it, and a backward listing's iterator has a lower bound.

The key filter's building and the surveys of values and of far commits also passed a cleared bucket in one call, though not under the writer's lock. Each of their steps now ends after a `Stride`, which goes by the tables' bytes.

**Test.** `ReadsBesideErasureTest.pruningPassesEachKeyOfABucketThatHasLeftOnlyAFewTimes` counts RocksDB's comparisons. Without the fix there are 2.1 million for 2,000 keys.

**Cost.** Pruning opens an iterator for each key, in place of one for each batch.
