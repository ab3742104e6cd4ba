# Storage, measured again

## The problem

[Beyond memory](storage-beyond-memory.md) and [the regulators](storage-regulators.md) have later figures.

[Storage at size](storage-at-size.md) left four misses: a restart of 41 s, stalls over 250 ms, 750 to 880 commits a second per core
beyond memory, and a fifth more CPU in memory. **The restart is now bounded. The CPU is no lower: nothing that was tried paid enough.**

"Quiet" figures are from a virtual machine of 32 cores that ran nothing else. "Busy" ones are from one at a load of 35 to 115, where only
counts and side-by-side ratios mean anything.

## The restart

It did not follow the data, but the memory. A checkpoint came after half the heap's worth of log, up to 512 MiB, which at the indexer's
rate is nearly five minutes of writes. The rows are flushed once in each retention time anyway, so a checkpoint every 50 s replaces
that flush and costs little. Two nodes of 4 GiB at 750 commits a second, each killed late between two checkpoints, busy, one run:

| | the most log between checkpoints | replayed | serving after |
|---|--:|--:|--:|
| By size only | 512 MiB | 493 MB | 30 s |
| **Also by age** | 99 MB | 82 MB | 10 s |

Skipping the lookups of replayed versions was ruled out. The rows know the log's sequence at their last write, but not that every entry
which was committed by then had been applied.

## Beyond memory

Three replicas of 5.6 GB on four cores, `--memory 512MiB` each and 1,620 MiB in all with the page cache, 3,000 commits a second for 45 s,
quiet, in turns. Each run began with a cold start after a kill.

| | page cache | direct reads, flushes and compactions |
|---|---|---|
| CPU a commit, µs | 1,150, 1,224, 1,232 | 1,173, 1,180, 1,239 |
| Of that in the reading threads | 345, 390, 379 | 362, 372, 363 |
| In the loops | 436, 344, 293 | 393, 387, 318 |
| In compactions | 60, 185, 231 | 128, 130, 205 |
| Disk reads a commit | 3.1, 3.4, 3.5 | 3.9, 3.9, 4.0 |
| p99, ms | 23, 75, 199 | 40, 38, 154 |
| Longest, ms | 44, 128, 416 | 118, 77, 264 |

**Direct I/O is not kept.** It saves the page cache's work and loses its hits. The p99 that once fell from 184 to 41 ms is within what
either does from run to run. It is two calls on `DBOptions`.

**Batched asynchronous reads were not built.** RocksDB's Java library is compiled without io_uring, so its `MultiGet` reads one block after
another. Only the value, one read in four, could be had that way.

The roofline: a commit needs 3.5 reads with nothing cached, and these runs made 3.1 to 3.5 with compactions. A read costs the reading
threads about 110 µs, two thirds of it in the kernel, in a flat profile. So even free reads would leave 800 µs, against the 500 that 2,000
commits a second per core allow. At this rate the loops and the log alone take 380 to 580.

Every second with a transaction of over 250 ms was among a run's first five, or first eight with direct I/O, within a minute of the start.
Those runs had the most compiling and compacting, on four cores that were 92% busy.

## In memory

`RowsBenchmark 8 450 4`, quiet but for four variants side by side and the runs above. µs a commit over four minutes, three runs:

| | µs | compactions, MB | verdict |
|---|---|--:|---|
| As it is, twice in each run | 122 and 129, 135 and 136, 137 and 140 | 770 | |
| Universal compaction | 126, 149, 145 | 770 | At this size both merge everything each time. |
| *These ran in turns with the above:* | | | |
| The clock cache | 122, 123, 133 | 770 | Within the noise. |
| No compression in level 0 | 132, 130, 153 | 770 | No gain. |
| Whole filters and indexes | 108, 118, 141 | 770 | Reads cost a fifth less. Not kept: they are ruinous once they outgrow the cache, and a table lives for long. |
| Merging level 0 at 16 tables | 111, 110, 133 | 420 | The best lead. Not kept yet: it was not run beyond memory, where each lookup would ask eight more filters. |

PostgreSQL was again not run under the same cap, nor universal compaction at size. The latter's one job would need 11 GB where the node of 32 GB has 6 to 9 free.

## Each regulator alone

| | with | without | verdict |
|---|---|---|---|
| `LookAhead`, the writer's µs, stage of 37 MiB, quiet | 23 to 26 | 24 to 26 | |
| The same, stage of 192 MiB, six runs at once, busy | 38.4, 38.5, 39.5 | 44.7, 45.4, 46.2 | Kept: a seventh of the writer, and 6% of storage. |
| `CachedPages`, µs a commit in the reading threads and the loop, side by side, busy | 430, 400, 440 | 517, 495, 533 | Kept. |
| `ThreadPriority`, p99 in ms, side by side, busy | 23.8, 24.4, 12.6 | 23.9, 30.8, 13.9 | Kept, for its gain on full cores in [tail.md](tail.md). It measures nothing, so it is no regulator. |
| `CompactionRate`, p99 in ms, in turns, busy | 49, 87, 12,190 | 44, 80, 9,372 | **No gain shown.** The machine's load swamped it, and the node was small. It is still there, and needs a quiet disk. |

`LookAhead` was deleted on the first row's evidence, and put back on the second's. A scaled-down benchmark also scales its tables down
into the processor's cache.

## A follower that is away

Three nodes of 2 GiB, 750 commits a second, one node killed for five minutes. The others kept 454 MB each for it on their disks. It was
healthy 40 s after its start, with no snapshot, and `verify` found no problem in 1.3 million keys. One run, busy, with the disks in memory.

## An hour at 32 GB

One node with 201 million keys in 900 buckets, on a disk of 1.34 times its live data, with 1,500 MiB of memory, at 1,200 commits a second. It
had the new sizes of levels, but not yet the checkpoints by age. Busy, at a load of 30 to 130, with other work on its four cores.

No answer was wrong, the closing audit included, and no transaction failed. A commit took 1,458 µs of CPU and 3.9 disk reads, and wrote 13 KB.
The node refused nothing, and the disk held 1.16 times the live data at most. Compactions wrote 1.7 times the tables' size, and the cleaner
moved 8 GB. The row writer waited for a drain for 1 ms in all.

**The limit on stalls was missed:** 329 of 3,600 seconds had a transaction of over 250 ms, the longest 6.7 s, and the generator dropped 1,060 that it
could not start. They came with the machine's load: 4 such seconds in the first ten minutes, at a load near 40. No sync of the log took over
136 ms, while a garbage collection, which needs only cores, took up to 763. So this run says little about stalls on a machine of its own.

Before the hour, three starts after a kill served in 8 s each, and one after it in 9, and a node with a tenth of the data in 12 s at a higher load.
