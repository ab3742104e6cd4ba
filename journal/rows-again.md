# The rows again: the cleaner, level 0, and observers

## The problem

The aims were twice 0.4.0's crawl for each core, in memory and beyond it, 10 KB written for a commit, and 1.5 times its `index`. **All are missed.** Beyond memory it is 1.47 times, and `index` 1.12 times, with the loops' gains so far included.

At 8db31372, three nodes of 4 GiB on four busy cores, 100,000 pages, 10,300 a second, in three stretches of 45 s:

| µs a commit | first | second | third | KB written, third |
|---|--:|--:|--:|--:|
| The log | 40 | 38 | 37 | 7.9 |
| The row writer, with the values | 27 | 26 | 26 | 4.1 |
| Drains and flushes | 26 | 26 | 23 | 1.2 |
| Compactions | 0 | 24 | 0 | 0.1 |
| Clean-up | 4 | 5 | 27 | 0.2 |
| The whole commit | 330 | 327 | 324 | 13.5 |

So what makes the third minute dear is the value cleaner. Its survey passes every version of every small key in a range, to find a few large ones.

## Each change

`RowsBenchmark`, old and new at once on a core each, on a busy machine. One pair each.

| change | its own gain |
|---|---|
| Where the tables are in memory and larger than the live values, the cleaner looks each key up once, with no survey | The cleaner took 7.8 µs a commit against 17.5, over six minutes at 8,000 a second. It no longer fell behind, so it moved 177 MB against 90. |
| A drain calls RocksDB's C function and not JNI, and fills the filter of unflushed keys in order | Drains took 16.1 µs against 18.1. |
| A large store merges twelve small tables within level 0 | 41% fewer bytes written, and 280 µs a commit against 381. Reads took 75 against 70. |
| Rows are written every 50 ms and not 10, unless somebody waits | With 100 ms the writer took 20 µs against 26, on a cluster at 9,000 a second, where a batch is full after about 50 anyway. |

The third is for the user's shape, and for none of our benchmarks. A server with 750 commits a second is flushed by its checkpoints, in tables of about 16 MB, and 24 of those then rewrite a gigabyte or more.
It was timed to scale: 128 MiB of memory, 1.8 million pages of 12 bytes that stand for pointers, and a flush every 2,500 commits.

The first table's crawl was then run twice more, with all of this. In the third stretch clean-up took 11 and 10 µs, the writer 23, and drains and flushes 23 and 20. The bytes did not change, and no answer was wrong.
The first of those runs ended in 14 s during which all three loops stalled, with a longest commit of 5.5 s. No disk stall was counted, and the machine's load was near 90. It was not traced. The second run's longest commit took 248 ms.

## What lost

| design | result |
|---|---|
| The same merges for a small node, with a level 0 four times as large. [The first version](rows-again-levels.patch) | 29% fewer bytes, and 191 µs against 218. But reads rose from 59 to 79 µs even with the files cached, probably since the filters no longer fit. Beyond memory that would take the gain back. At eight times, and with the next row too, reads doubled. |
| Each level four times the last | 11% fewer bytes, for a third more space than the data where it is now a seventh |
| No cache for the keys that a node only follows, unsafely | 92 and 88 µs against 85 and 93. A key that is never read loses its entry anyway. |
| Tables straight from the stage, or from the leader | Not built. RocksDB's source refuses to ingest a table with timestamps whose range overlaps any key that it has. So followers can be spared their row work only by another engine, or by keys without its timestamps. |
| LZ4 on the log's batches, tried on a crawl's segment | A fifth fewer bytes, which is 1.3 KB a commit, for 5 µs |
| [Letting a combiner's additions gather](rows-again-folds.patch) for up to 250 ms | No gain: see below. |

**10 KB needs values to be written once.** A page is 1.3 KB that does not compress, so twice on three replicas is 7.8 KB, before any key, padding or table. It was not built. If rows point into the log only until a segment is recycled, a small benchmark gains,
but a crawler rewrites no page within minutes, and all would be copied after all. If they point there for good, the files hold all positions and are two fifths garbage from birth. A bucket's move would then free nothing, and cleaning would need a lookup for each value.

## Beyond memory

[The same script as before](own-lookups.sh), with 1.9 GB on each node of 512 MiB and 384 at once, for 60 s. Both ran at once on an idle machine, once.

| | a second | p99, ms | µs a commit | reading | compactions | writer, drains, flushes | loops and log | KB written |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 5,570 | 121 | 696 | 284 | 137 | 66 | 174 | 25 |
| now | 8,048 | 91 | 474 | 114 | 123 | 53 | 144 | 23 |

Twice would be 348 µs, which is what is left with no compaction at all.

## Observers

`bench index --concurrency 128` for 25 s after 25, on six cores each, all three at once, by [this script](import.sh). No answer was wrong.

| | pages a second | µs a page |
|---|---|---|
| 0.4.0 | 1,842; 1,614; 1,555 | 2,679; 2,771; 2,720 |
| now | 2,069; 1,807; 1,738 | 2,359; 2,377; 2,461 |
| with gathered folds | 1,980; 1,731; 1,727 | 2,507; 2,458; 2,433 |

The observers' own code is about 2% of a profile. A page is 69 prewrites and 30 reads, of which the folds make nearly half, so it costs what its keys cost: 35 µs each.
I had expected gathering to save a sixth. The likely reasons: the links follow a flat law over 100,000 targets, so few meet in a quarter of a second, and a longer fold wastes more when two workers' folds of a queue conflict.
Only a cheaper prewrite and commit can give 1.5 times.
