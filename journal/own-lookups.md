# Lookups without RocksDB, and reads in batches

## The problem

Beyond memory a crawl commit cost 920 µs against a floor of 230, and the aim was twice the rate. A profile of one node put 295 of its 517 µs in the reading threads. Of those, 238 were in
RocksDB's `Get`: half in `pread`, one sleep for each block, and half in its cache, its index and its filters, which did not fit and were read again.

**The reading threads now take two fifths of that. The aim is missed**, since they were only two fifths of a commit: see [the result](#the-result).

Unless it says otherwise, a figure is from one run of one node of 512 MiB with 1,000,000 pages, whose cached files were dropped every second, on a machine at a load of 10 to 40.

## How to read

CPU for a random read of 5,500 bytes, in µs, from a C program:

| | in fours | in sixteens |
|---|--:|--:|
| `pread` | 28 | 29 |
| **`posix_fadvise` for all, and then `pread`** | 13.5 | 9.7 |
| io_uring | 14.0 | 9.3 |
| io_uring with direct I/O | 9.2 | 6.0 |

The cost is the sleep, not the system call. So no ring and no library is needed. Direct reads would save 4 µs more, but the page cache is the only cache of large values.

To announce a read one must know the block, and RocksDB does not say. Its Java build has no io_uring, so `multiGet` reads one block after another.

## The design

`storage.lookup` reads RocksDB's tables by itself, for one question only: a key's newest version.

- **The index is 8 bytes a block**, where RocksDB's is 75. Keys start with a hash, so four bytes of a block's limit nearly always decide. Rows that fill whole blocks keep full limits.
- **The filters are RocksDB's own**, kept whole, from the newest level down as far as the memory goes. That memory is taken from the block cache.
- **A list of tables may be stale.** A compaction changes no key's newest version. A Bloom filter of what was written since sends those keys to RocksDB.
- **Every doubt goes to RocksDB:** a failed checksum or read, an unknown form, a cleared range, a table that was salvaged. So damage is found and handled where it was. In a crawl that is 2 to 4 lookups in 1,000.

It depends on table format 7, which is part of ours, and on three functions that RocksDB's library exports. `TableLookupsTest` fails if a new version writes anything that would be left to RocksDB.

## Each change

| change | its own gain |
|---|---|
| Own lookups, announced in batches | Reading threads from 295 to 123 µs a commit |
| Blocks of 8 KiB, from 16 | 29 KB read a commit, from 38. With 4 KiB it is 24, for twice the index. The CPU of 4 and 8 could not be told apart. |
| Keys gather while the last batch runs | On one core, reading threads 127 µs against 162, and the loop 114 against 139. The writer took 15 in both. |
| Level 0 of a large store is merged at 24 tables | Compactions write 30% less. See below. |
| The filters also have the start of each position | It pays for those tables: a listing took 56 µs and 4.3 reads, against 70 and 4.5 before. |
| A key is located once for its announcement and its read; no filter in memtables; scans announce their large values | Not timed alone |

With the files cached, a lookup in 4 million keys on 32 MiB took 10 µs and 1.1 reads, against 24 and 1.8. Own lookups have no cache of blocks, so where all fitted in RocksDB's, random reads
took 6.0 µs against 4.1 while the cache of newest versions was still filling.

## Compactions

Bytes that compactions write for each that is flushed: 4 million small keys, written over once at random, with 16 MiB. The first level is in stages.

| tables in level 0 | first level | other | written |
|--:|--:|---|--:|
| 8 | 16 | as it was | 8.7 |
| 8 | 16 | tables of a quarter of the size | 8.6 |
| 8 | 16 | the same, and each level four times the last | 8.0 |
| 8 | 64 | | 16.1 |
| 16 | 32 | | 7.7 |
| 16 | 32 | each level five times the last | 6.5 |
| 16 | 16 | | 6.8 |
| **24** | **16** | | **6.1** |
| 28 | 56 | | 5.7 |

So the first level, which bounds the largest job and its room, stays. A small store stays at 8 tables: there each row is in most of them, and with 24 a listing took 66 µs against 27.

## The result

[The script](own-lookups.sh) runs three nodes of 512 MiB on four cores, with 5.6 GB each, 96 at once, for three minutes after 40 s. Both builds ran at once, on separate cores.
The new one also has the first changes to the loops. The host was short of CPU, so all costs are high and neither filled its cores.

| | a second | p99, ms | µs a commit | reading | compactions | writer, drains, flushes | loops and log |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 2,149 | 139 | 1,429 | 525 | 180 | 113 | 526 |
| now | 2,588 | 112 | 1,042 | 196 | 158 | 111 | 492 |

That is 1.37 times by CPU. With free reads it would be 1.7. The loops and the log are now half, since 96 transactions make small batches.

The same with 1.9 GB each and 384 at once, which fill three cores. These ran one after the other, the new one first, on a machine at a load of 40 to 110.

| | a second | p99, ms | µs a commit | reading | compactions | writer, drains, flushes | loops and log |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 3,475 | 195 | 828 | 337 | 158 | 79 | 220 |
| now | 5,207 | 143 | 548 | 133 | 136 | 65 | 179 |

That is 1.5 times. No answer was wrong in either pair. Compactions fell by only 12 to 14%, and now cost as much as the reads. Every replica repeats them, so the next large step is to compact once for all three.

## What failed, or was not built

- **Tables straight from the stage.** RocksDB's library refuses to ingest a file that overlaps any key, if the family has timestamps. Its messages say so in 11.8.1 and 11.14.0; it was not run.
- **Halving the rows in memory is missed.** A node's writer takes 8.6 µs a commit, drains 6.2 and flushes 2.3, and no frame has over 0.7. The cache is about 1 of the writer's, so
  sparing followers that would save 2 of 290, for cold reads after a failover.
  `RowsBenchmark 10 700 3`, side by side, took 89 and 91 µs with these changes, and 87 and 85 without. So in memory they cost about 1% of a commit.
- **10 KB a commit** is not in the rows' reach. A node wrote 2.9 KB of log, 1.4 of values and 0.2 of tables.
- **`import`** is not bound by storage, which is a quarter of a node's CPU there.
- **RocksDB 11.14.0** was no faster: 70 s of CPU against 66 in the test of compactions. With it, two tests of blanked blocks failed with "bad block contents", and four of tight disks timed out.
  They passed again with 11.8.1, which stays. The rule for small stores came in between, and may be what mended the four.
- The value cleaner is unchanged, but for its lookups. It did not run in these trials.

## Wrong guesses

- That batching needs io_uring.
- That a larger first level writes less. Four times the size wrote twice as much.
- That one option of the database would keep all iterators in full order once the filters had prefixes. `node rescue` opens it with other options, and its test failed. Now each `View` says so.
- That a move's space came back whole. Its entries in the index of changes went only if the state happened to be compacted, and the larger index tipped a test over. The state is now compacted then too.

## An independent check

A model that had no part in this checked 68d71c84, and saw no wrong answer.

- [A race](LookupRace.java) compares the lookups with RocksDB's `Get`, and filtered listings with unfiltered ones, beside writes, clears, flushes and compactions. It ran with 16 to 128 MiB, rows of
  5,000 columns and keys of up to 8 KB, and once on tables that 0.4.0 wrote. All 2.1 million lookups and 258,000 listings agreed, over 476 flushes and 38 clears.
  With the written keys kept from `Unflushed`, it found 13,482 wrong in 5 s.
- One stopped node of five had 14 tables damaged, in four places each. After the start, 300 readers got all of 260,100 keys right, and that node made 30 mends.
- `bin/power-loss` passed, with 11 cuts on ext4 and 8 on XFS. In the first run, on overloaded cores, the crawl's closing audit did not finish: a timestamp of four minutes before was too old. The second was audited.

Erasure, burials and far commits were only read. So were two more things:

- A start forgets that a table was salvaged. A blanked block then reads as empty or ends in doubt. The ledger still guards its keys, and a mend gives a tombstone to each key that any table has there.
- Only memory bounds the second descriptor of each table. No node was run near its limit on open files.

## The memory, at 0.5.0

| part of the storage budget | takes |
|---|---|
| Two stages for recent writes, a batch, and RocksDB's memtables | Seven times a stage, which has 1/12 of the budget up to 48 MiB, or 1/18 if that is more, and at most 192 MiB or a 64th of the disk |
| The cache of newest versions | Half of the rest, and at most 4 GiB. A quarter if the rest is under 256 MiB, or the tables are ten times as large. |
| A filter over all keys | Up to 32 MiB, and nothing on a node with too many keys for it |

The tables' indexes and filters get most of what remains, and RocksDB's block cache the rest.

Large values are cached only by the kernel. A read that the cache or the filter can answer is made on the node's own
thread, and so is one of a value up to 16 KiB that the kernel holds, if the file system supports `RWF_NOWAIT`.
