# Beneath the loop: merges that wait, and what is left

## The problem

Twice the commits for each core leaves 50 µs of a `crawl` commit to the log, the rows and their clean-up, for three replicas together. **That is missed.** The rows now take a quarter less in a steady state, and with the log at a high rate we estimate 80 to 90 µs.
A commit beyond memory was to be halved. It was profiled, and is unchanged.

The machine ran other work throughout, at a load of 30 to 130 on 32 cores. So CPU times are compared only side by side, and no tail was measured.

## Where the time went

Three nodes of 4 GiB at 9668958a, with 200,000 pages and 2,000 clients, were offered 9,000 commits a second. These are 120 s from about the first retention time on, by `schedstat`. The limit is an estimate: a commit is 15 versions of 160 bytes,
3 values of 1.3 KB and 6.6 KB of log, at 60 ns for a cache miss that overlaps others, and 1 µs to put 4 KB into a new page.

| µs a commit | measured | limit | most of it |
|---|--:|--:|---|
| The log | 27 | 8 | Five requests to the disk for each batch |
| The writer | 27 | 9 | 11 cache misses for each version, and new pages for values |
| Drains | 11 | 3 | The batch and the memtable, which are two more copies |
| Flushes | 15 | 4 | LZ4 |
| Compactions | 25, and 81 while one ran | 5 | Passing the last minute's history again in each merge |
| Clean-up | 11, and 28 once the cleaner had begun | 2 | A lookup in the tables for each old value |
| Reading threads, parities and syncs | 8 | 2 | |
| All | 124 | 33 | |

## Each change

`RowsBenchmark` now has the crawl's footprints and values, and gives CPU by thread. It plays one node at a fraction of the size, without the log. Each figure is the mean from the third retention time on, with both sides running at once.

| change | its own gain, µs a commit |
|---|---|
| **A merge of level 0 waits** until three quarters of it are below the floor, or it has 32 tables. It waits only if the young tables have more bytes than two stages. | Compactions 35.7 → 18.2 |
| **Such a level 0 is not compressed,** in a small store with ample room, and may be half as large again. That writes 0.7 KB more. | Flushes 13.4 → 10.3, compactions 19.7 → 17.1 |
| **The keys of large values stay in the cache,** on trial, and the cleaner asks that. A survey passes all the history. | Not timed side by side. In two profiles, emptying files took 10.7 and then 2.7, but the second had more memory. |
| A batch's mark stays in the page cache until the next copy goes to the disk. | Of an append's CPU, by turns: 188 → 164 µs with 25 KB, 184 → 157 with 60, 258 → 248 with 150 |
| Values are written in pieces of 128 KiB, with 16 to 32 shards. | The writer 19.4 → 18.2, and syncs 1.7 → 1.5 |
| The log's parity shares the tables' vectorized loop, and a loop never waits for the cache's lock. | Not timed |

All together, with `RowsBenchmark 7000 50000 600 10`, which is like 14,000 a second on a node of 4 GiB. The totals have 7 µs of reads, which on a node are mostly the loop's.

| three pairs | 9668958a | now |
|---|---|---|
| All | 87, 82, 86 | 61, 67, 67 |
| Compactions | 32, 29, 30 | 14, 20, 18 |
| Flushes | 10.6, 10.9, 11.5 | 7.8, 7.5, 8.2 |
| Clean-up | 9.4, 9.2, 9.5 | 6.5, 6.7, 6.8 |

One real node with a single replica then took 9,000 a second for four minutes, with no wrong answer. Times three, its threads took 73 µs without the log, where the first table has 97. Its log took 39, since a node with cores to spare now syncs sooner.

In proportion to 28,000 a second, compactions took 26 over 19 minutes, of which about 4 are the small scale's. **A run of under two minutes now has no large merge in it, and so looks better than it is.**

**The price.** Under heavy writes, or while a hold keeps the floor, a listing passes up to 32 tables of level 0 and not 8. [That took](own-lookups.md#compactions) 66 µs with 24, against 27. Level 0 may take 24 stages of the disk, or 2.3 GB on a node of 4 GiB.
Merges are rarer and longer: about 10 s of one core, on all replicas at nearly the same time.

## What lost

| try | result |
|---|---|
| [Merging only the tables that are below the floor](beneath-the-loop-old-tables.patch) | 16.3 against 19.4. But RocksDB runs a chosen merge on the caller's thread, which can't be in the [idle class](spare-cores.md). |
| Waiting for 56 tables, in twice the room | 22.4 against 25.7, for twice the burst |
| Blocks of 32 KiB; LZ4 at acceleration 8; a `malloc` that keeps its pages | Nothing |
| [The cache's sets and keys compared without branches, and the sample without its lock](beneath-the-loop-loads.patch) | The writer took 15.7, 20.0 and 16.0 against 16.6, 20.7 and 15.4. It waits for memory. |
| All filters of level 0 loaded together, and indexes searched from a guess, in the same patch | Locating keys took 31 against 30 |
| The log's copy as a direct write | 7 to 25 µs more CPU for a batch, and 100 µs longer |
| [A pace for the merge](beneath-the-loop-pace.patch) | On one node the merge took 0.4 of a core, but on those crowded cores it got only 0.5 without. It stays out, since no tail was measured, and [the last pace](storage-regulators.md#the-pace-of-compactions) showed no gain. |

The patches are against commits of this work, and may need fitting.

## What is in the way

Drains, flushes and compactions are about 35 µs, or 2.3 for each version, in RocksDB's own loops. It still [refuses tables of ours](own-lookups.md#what-failed-or-was-not-built), as its source confirms.

**Keeping young versions out of RocksDB** would save about 20 of those, by estimate, and was not built. Stages would be saved as files, and drained after 90 s, without what had been written over. But those files need their own parities, holes, erasure and rescue,
and the first scan would wait for 20 drains. And it gains only where keys are written again within a minute. A real crawl would pay for the files and save nothing.

## Beyond memory

Three nodes of 512 MiB with 700,000 pages, whose cached files were dropped every second, ran 3,000 commits a second for 120 s. This is one run with only the first and the third change, at a load of over 100. No answer was wrong.

| | µs a commit | of that |
|---|--:|---|
| The loops | 353 | |
| Reading threads | 215 | Starting the disk's reads 63, filters and indexes 44, fetching and unpacking blocks 43 |
| Compactions | 182 | They wrote 4.6 bytes for each that was flushed. LZ4 is 34. |
| The log | 107 | Its batches are small. |
| Writer, drains, flushes, parities and syncs | 91 | |
| Compilers, and all else | 68 | |
| All | 1,016 | |

No line can be halved by an option. The next step would be a larger level 0 for nodes whose memory holds its filters, which [wrote 29% less](rows-again.md#what-lost). Its merges would take minutes at the user's size, which nothing here can test.

## Wrong guesses

- That the writer's spread between runs came from the compiler. Three nodes of one run had equal profiles. New pages for values cost 1 to 5 µs from one run to the next, probably as the host had to supply them.
- That counting young tables would do. A test with eight tiny ones then waited for a merge for ever, so the rule goes by bytes.
