# The rows' part of the flat path

## The problem

Storage is about 100 of a crawl commit's 337 µs, and every replica pays its third. The aim was half.
**That is missed: the rows alone take 14% less CPU, which would be about 4% of a commit.** Five local changes did that, and the format is as it was.
The writer allocates under 2 of a commit's 80 KB, and makes no JNI call, so objects were left alone. The rows wait for memory, and for RocksDB.

## Each change

`RowsBenchmark 5 2400 1` with the node's JVM options, old and new at once on one core each, swapped between runs. The machine's load was about 100.
The figures are µs a commit for three replicas, from async-profiler. Each change has its own frames, so each row is its own gain.

| where | change | before | after |
|---|---|---|---|
| Loads ahead of the writer | A loop for each table | 14.8, 15.2, 14.3 | 9.4, 8.6, 8.6 |
| RocksDB's memtable | An insertion hint | 14.0, 15.3, 14.0 | 11.6, 12.3, 11.4 |
| Ordering the stage | Keys are compared by words | 6.0, 5.4, 5.3 | 4.5, 4.3, 4.4 |
| Writing and syncing values | Writes end at multiples of 32 KiB | 10.1, 10.0, 9.9 | 9.7, 7.7, 8.3 |
| The census | No sort | 3.3, 3.4, 3.2 | 1.5, 1.4, 1.4 |
| Point reads | None | 9.6, 9.1, 10.1 | 10.1, 8.8, 9.0 |
| **The whole process,** with flushes and the generator | | **99, 97, 101** | **88, 85, 83** |

- **Loads ahead.** [The first try](storage-cost.md#the-writer-no-gain) gained nothing, and this may be why: it called a lambda for each key and table, which cost 100 to 140 ns a load.
  In a bare loop over 128 MiB, 32 independent loads cost 18 to 31 ns each, and dependent ones 185. Cache entries that will not be written over are no longer loaded.
- **The hint.** A drain is in key order, but a key's later version sorts *before* its earlier one. RocksDB then searched its skip list from the top.
  With a hint it climbs only as far as it must. Only keys that are written twice in a stage gain.
- **Aligned writes.** This kernel's ext4 caches an aligned write as one large page. In a bare program, writing, syncing and deleting a commit's values took
  7.0 to 7.2 µs unaligned, 4.8 in pieces of 32 KiB, 3.8 to 4.0 of 64, and 3.6 to 4.0 of 128. The pieces stay small since every shard has a buffer on the heap, now of 40 KiB.
  A kernel without large pages for the file system should gain nothing.
- **The census** sorted the whole size sample each time that a 32nd of the values had been written. A large store counts less often, and gains less.
- **Two slots for a key's commit bound** are the fifth change, which the benchmark can't show, since its commits are in order. Buckets apply theirs out of order,
  so another key's later commit in the one slot cost a lookup in RocksDB. With 5,000 later keys that is 1.9% of writes, and with two slots 0.14%, by calculation.
  Past 126,000 later keys, where 38% are looked up either way, two slots are somewhat worse than one.

## On a cluster

Three nodes of 2 GiB on three shared cores, 100,000 pages, 8 clients, 384 at once, profiled for the second minute. One run each, in percent of the loops' own CPU.
The rates show the machine's other work, not the change. The last run was so slow that no compaction fell in it, and only its lookups are given.

| | before | four changes | all five |
|---|--:|--:|--:|
| Commits a second | 8,702 | 7,438 | 2,361 |
| Loads ahead | 10.4 | 6.3 | |
| Writing and syncing values | 7.8 | 5.4 | |
| The writer's lookups | 1.9 | 1.7 | 0.0 |
| The rest of the writer | 6.1 | 5.2 | |
| Drains, with the memtable | 11.8 | 9.2 | |
| The census and the cleaner | 3.7 | 2.4 | |
| Point reads | 7.7 | 7.2 | |
| Flushes, which did not change | 7.4 | 6.9 | |
| Compactions, which did not either | 14.6 | 10.1 | |

No quiet machine has timed these changes, and nothing was run beyond memory.

## What failed, and wrong guesses

- Memtable blocks of an eighth of its size, to get huge pages: 7.9 µs against 8.0. Not kept.
- That JNI was a large part. It is under 2 µs, in the drain. Passing the batch whole would need it as one array on the heap, which a small node has no room for. Not built.
- That the hint would remove most of the memtable's cost. It removed a fifth.

## What is left

Scaled to 337 µs, the second cluster run has 32 in the writer, 16 in drains, 12 in flushes, 18 in compactions, 15 in reads and 8 in clean-up and syncs.
Few single frames have more than 4. What follows is estimated, and none of it is built.

**Tables straight from the stage** would save the batch and the memtable, 10 µs, and a few of the flush's. But a drain is one atomic batch over three column families,
and the versions need timestamps, so first see whether RocksDB's Java library can ingest such files together.

**Followers that take finished tables.** Two replicas' writers, drains and flushes are 40 µs, of which the value files' 6 would stay. With their compactions it is 52.
That makes 1.11 to 1.16 times in CPU, before the cost of sending the tables; dropping followers' rows altogether measured 1.22. It needs the most redesign of anything here:

- A node's tables mix all its buckets, and stamps and value addresses are its own. Shipped tables need to be by bucket, with stamps from the bucket's log.
- A new leader must first apply the log since the last table, which is up to a checkpoint's 512 MiB today. Elections would take seconds, or tables be small.
- Damage that a leader's memory does to a table would reach all replicas, where today they can mend each other.

I would do the tables from the stage first, since shipping needs them anyway.

**Data ten times the memory** costs 920 µs, against a floor of 230. [The reading threads take 368](storage-beyond-memory.md#the-roofline), for three disk reads that cost 110 bare. In this order:

| step | µs saved | price |
|---|--:|---|
| Measure the two slots there. A lookup costs 100 µs or more, and a commit is 15 writes of which about 1% were looked up. | about 15 | None |
| Hand a turn's reads to one `multiGet`, where `SharedRows` runs eight closures. They would share the JNI call, the version and the filter partitions. | 20 to 40 | `Rows` needs a call for many keys. The Java library still reads one block at a time. |
| An index of our own in memory, from a key's hash to its large value's address, so that a page is one read and no lookup | about 120 | 16 bytes a large value, or 1% of the data: a tenth of the memory. It must be rebuilt at a start, and follow moves, clears and holes. |
| Read values by io_uring: 7 to 11 µs in eights, against 26 to 39 alone | 20 to 30 | Eight reads must be waiting, and a library is needed. |
| Merge level 0 at 16 tables | up to 90 | Slower listings, as noted there |

Together that is 265 to 295 µs, or about 1.45 times. Twice needs the loops and the log to halve as well, which take 300 there.
