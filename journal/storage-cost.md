# Halving what storage costs a commit

## The problem

In 0.1.0 the threads of storage took over half of a crawl commit's CPU, and wrote 14.6 KB. The aim was half the CPU, fewer
bytes, and fewer slow syncs. **The CPU is halved in a crawl's first minute, and about a sixth lower over four. The bytes fell
by 15% at most. The tail is not shown to be better.**

Five nodes on 12 cores of an otherwise idle VM, 1,000,000 pages, 36,000 a second, 32 s after 20 s of warm-up, three
alternating runs. CPU is by thread, in µs a commit over all nodes.

| | 0.1.0 | now |
|---|--:|--:|
| Reading threads | 35 to 39 | under 1 |
| The row writer | 23 to 27 | 23 to 25 |
| Drains | 12 to 13 | 15 to 17 |
| Flushes | 14 | 12 to 13 |
| Compactions | 37 to 41 | 0 |
| The log | 15 to 19 | 12 to 21 |
| **All of storage** | **140, 151, 141** | **66, 68, 73** |
| The loops, which now also read | 109 to 119 | 110 to 122 |
| KB to disk | 14.5 to 14.6 | 12.3 to 12.6 |
| p99, ms | 46, 155, 64 | 754, 122, 47 |

The loops changed in other ways too, so their row does not price the reads. **The zero is work put off, not only work
saved:** no merge was due yet, and no cleaner had started in either version. `RowsBenchmark 1 3590 4` plays four minutes at
60,000 a second, without the log. Side by side on a machine at a load of 25 to 40, with the files in memory:

| | minute 1 | 2 | 3 | 4 | table bytes written |
|---|--:|--:|--:|--:|--:|
| 0.1.0, µs a commit | 106 | 121 | 106 | 148 | 21.2 GB |
| now | 75 | 105 | 103 | 116 | 13.1 GB |

The benchmark now has the real crawl's keys: its links were all new keys, where the crawl writes them over.

## Reads

A lookup in RocksDB costs 10 to 30 µs even in memory, and there were far more than we thought.

- **A young node had no key filter.** It was built by `collect`, which is not called before the first safe point. So in a
  new cluster every absent score went through all the sorted runs. The filter is now begun at the opening.
- **New keys enter the cache on trial.** The next write drops the entry unless it was read. Caching them outright was tried
  first, and was bad: link rows then renewed their entries for ever, and pushed out the pages' keys, so that the cleaner took
  a quarter of the benchmark's profile.
- An entry that is read near the ring's end is appended again, a set has eight ways in one cache line, and a clear voids only
  its range. These came together with the trial, and their shares are unknown: at a fifth of the size, and with the larger stage too, reads went from that first try's 22,
  26, 18 µs to 12, 14, 16.
- **`readAtOnce`** answers from the cache or the filter on the node's own thread. A large value comes from the page cache by
  `preadv2` with `RWF_NOWAIT`. A miss makes the kernel start the read on the caller's time, so 64 reads after one are not tried.
  A mapping was ruled out, since it cannot decline; so was a cache of values, which would hold them twice.

## Tables

The stage was 48 MiB on every large node, so a table was flushed every two seconds and merged soon after. It is now up to
192 MiB, which is what small rows fill between two checkpoints; more would not help. Would its longer drains hurt the tail?
The same code with only that size changed, at 38,000 a second, otherwise as above:

| stage | storage, µs | KB a commit | p99, ms |
|---|---|--:|---|
| 49 MiB | 102, 99, 101 | 14.3 | 74, 31, 44 |
| **192 MiB** | 72, 64, 70 | 12.5 | 36, 83, 32 |

It costs memory, 2 µs more in drains, and a longer wait for whoever needs a drain: a scan of a range, or the writer behind a
second export. That wait is about a second at this rate, by the drain's CPU; it was not timed.

Other options, with `RowsBenchmark 5 700 3` and the stage scaled too, on a busy machine. Each is one line in `Tuning`.

| option | result | verdict |
|---|---|---|
| 12 sorted runs, merging 8 or more | Compactions 15 µs against 20; 1,702 MB against 2,034; reads the same | Kept, for nodes with a large stage |
| 16 runs | 15 µs; 1,579 MB; reads 22 µs against 16 in the third minute | Not kept |
| LZ4 at acceleration 6 | About 1 µs less; 21% more bytes | Not kept |
| 32 KiB index and filter partitions | About 1 µs less in reads | Within the noise |
| 16 KiB blocks and no memtable filter | 1 µs less in drains; 3% fewer bytes | Within the noise |

## The writer: no gain

The writer waits for memory: six tables and the key and value, all cold. `LookAhead` now loads each in a short loop of its
own, and covers the size sample, the values and the key's last record too. It took 23 µs before and after. The larger stage
has more misses and more repeated keys, and the two were never timed apart. JNI was a wrong suspect: the writer makes no call,
and those of a drain are under 3 µs.

## Values once: not built

Rows that point into the shared log would save 4.1 of the 12.5 KB. But a segment could then not be recycled until its values
had died, so the log of a growing store would always be appending to a growing file, and reads would need it in the page
cache. I timed that pattern alone: `pwrite` of 32 KiB and `fdatasync`, for 2 s, on ext4 without a journal.

| µs an append: CPU, median wait | one appender | five at once |
|---|---|---|
| Recycled file, direct: today's log | 65, 154 | 116, 495 |
| Growing file, direct | 164, 333 | 225, 821 |
| Growing file, buffered | 226, 539 | 224, 800 |

That doubles the log's 20 µs and lengthens both of a commit's waits, to save about 4 µs in the value log. Zeroing ahead would
write the log's 7 KB twice to save 4. It could win only for a store that has stopped growing.

## Slow syncs

The table above also shows that this disk serves about 10,000 appends a second in all, one at a time. Five nodes that sync
back to back saturate it.

| beside the appenders | their longest wait |
|---|--:|
| Nothing (one, five) | 2, 4 ms |
| 500 to 700 MB/s in synced steps of 1 MiB (five) | 4 ms |
| Deleting a file of 1 GiB, with `discard` (one) | 37 ms |
| Cutting it 16 MiB at a time (one) | 17 ms |

So RocksDB now deletes tables at 256 MiB a second, in steps of 8 MiB. Its effect on a real crawl is not measured. The runs
with a bad p99 were those with few syncs a commit, in both versions, so their syncs were slow; what slowed them is unknown.

## The cleaner, on data beyond memory

Three small nodes on four cores, 4,000 a second, on a disk so full that a quarter to a half of the oldest values were alive.
The machine was shared. The same code cost up to twice as much from one minute to the next, so the row writer's cost, which
none of this changed, is given as a yardstick. These are samples of 25 to 50 s.

| cleaner | its µs a commit | the writer's | result |
|---|--:|--:|---|
| Look up every value's key | 127 | 32 | It had only just begun, and moved half as much as the next. |
| A survey of all keys marks the live values, and only those are looked up | 160 to 185 | 22 to 25 | Held for two minutes while the machine was fast; collapsed when it was slow. |
| **A sweep in key order moves the live values**, with no lookup | 129 to 140 | 41 to 42 | Held the rate at 96% of the CPU, with waits of 2 s. The nodes had 640 MiB. |

The survey is the commit "Let the value cleaner survey the keys in order, and pace it". It lost because a lookup costs 100 µs
or more here, the live values still needed one, and it was slow to start. The sweep knows a version from the iterator, and
needs only the stages to show that none is later. It reads every key, so where the cache knows the keys, lookups stay cheaper;
the cleaner takes whichever 500 lookups predict to cost less. Both now go at the pace of the writes, since the excess leaps
whenever a merge takes or returns space.

**With 512 MiB a node, the sweep's first version did not hold the rate** on the slow machine: 2,693 a second, just after a
restart and during a full merge. Such a node has 32 MiB for storage, and one of 640 MiB has 160, so the run in
[release-0.1/large-data.md](release-0.1/large-data.md) divides the same 2 GiB that way. The final code was not tried at 512 MiB.

A collapse fed itself. Once transactions were seconds old, the small node's 65,536 slots of recent writes sent three conflict
checks a commit to the disk. Every node now has 262,144. Giving a small node's key filter more memory, and keeping large
values' keys out of a cache that cannot hold them, changed reads from 361 to 348 µs, which is noise.

**The full run then missed by far:** 3,297 a second at 1,112 µs a commit, with the machine at a load of 64 to 93 against 25 to 35
in the samples. I had taken "held, at 96% of the CPU" for enough, and it was no margin at all; the samples already had waits
of 2 s. There was no time for a second run, and it was not profiled. Version 0.1.0 had held 4,001 a second for 15 minutes at
791 µs, with a p99.9 of 705 ms and one wait of 1.8 s. But it had no cleaner at work and no loop device, nodes of 512 MiB, and CPU
priority over the machine's other work. A second try, at a load of 75, fell behind in three of its first five minutes, before every
cleaner had begun, and was stopped.

To look for a regression, both versions then ran at the same time, on three cores each, with nodes of 512 MiB and no loop device,
at 2,000 a second for 300 s. There was none, though so short a run says nothing about the cleaners.

| | µs a commit | KB read, written | p99, ms | longest, ms |
|---|--:|--:|--:|--:|
| 0.1.0 | 1,256 | 14, 23 | 216 | 680 |
| now | 1,242 | 16, 24 | 168 | 399 |

## A lost value file

A retired file could be missing at a start, since it may have been freed after its list was saved. But only the floor frees
files, and it is durable first. The start now asks RocksDB for it, and a missing file at or above it is damage.

## What is left

- The log's 20 µs are the price of its syncs, so only fewer syncs lower them.
- In a long crawl the ring of the cache comes round, mostly through the pages' keys. Updating entries in place would stop that.
- On data beyond memory, reads take a third of all CPU, and a third of that is asking each sorted run's filter.
