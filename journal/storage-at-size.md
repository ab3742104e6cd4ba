# Storage for a real server's share

The restart, direct reads and the regulators were [measured again](storage-measured-again.md), and [a tight disk](tight-disk.md) lifts the limit under "A full disk".

## The problem

A server holds 200 GB, and the largest node of 0.1.0 had held 9. Several of its jobs took time or space in proportion to
the whole node: universal compaction, the value cleaner's sweep of all keys, the walk over all tables at each drain, and
the key filter's pass after a start. Nothing gave space back after a move, and a queue row's tombstones stayed.

**Those jobs are now bounded, and a node of 32 GB ran for an hour on a disk 1.3 times its size. CPU beyond memory did not
improve: three replicas hold 750 to 880 commits a second per core, against an aim of 2,000.** [Sizing](../docs/sizing.md) has the
runs. All are single runs on virtual machines, and the largest shared its machine with other heavy work.

| aim, at 32 GB | result |
|---|---|
| An hour on a disk of 1.5 times the data, or 1.3, with no refusal | Met at 1.3. Compactions wrote 2.3 times the tables' size, and the value log took 1.15 times its live size. |
| No stall over 250 ms | Missed: 85 of 3,600 seconds, up to 1.8 s, at a load average of 20 to 57. A quiet machine at half the size had one second in 900, of 268 ms. |
| CPU and bytes written within 1.5 times those at a tenth | 1.19 and 1.25 times. The small node had 600 MiB, not 150, and little to clean. |
| Time to move a bucket within 1.5 times | About the same for a bucket, and 1.5 times for a byte. |
| Restart within 1.5 times | Missed: 41 s against 7. The log between checkpoints follows the memory, and each replayed version is looked up. |

The hour was the third start. The first, at 2,000 a second, was stopped after three minutes, with waits of 750 ms, for the
cleaner's first fault below. The second was stopped after three for the next. The rate was lowered because the shared disk served
about 10,000 reads a second. The later fixes to the cleaner and to full disks were not in the hour's run.

## Leveled or universal

The same code with only the compaction options changed: [storage-at-size-universal.patch](storage-at-size-universal.patch).

| | leveled | universal | 0.1.0 |
|---|--:|--:|--:|
| `RowsBenchmark 4 900 4`, µs a commit in minutes 2 to 4, first run | 158 | 147 | 130 |
| The same, second run | 182 | 176 | 153 |
| Its compactions, GB | 1.8, 1.9 | 1.6, 1.6 | 1.1, 1.2 |
| A node of 3 GB and 512 MiB, ten minutes at 1,500 a second: µs a commit | 986 | 1,016 | |
| KB written a commit | 11.4 | 9.1 | |
| Longest transaction | 55 ms | 14 s | |

In the benchmark universal merged at 12 runs, as 0.1.0 did. It writes a fifth less and costs about the same CPU. Its 14 s
came when the disk, 1.55 times the data, was nearly full; the cleaner of that hour had faults of its own (below), so the stall
is not proof. What decided is that its largest job is the whole node. It was not run at 32 GB, where that job needs 12 GB and
the disk had 3 free.

So the new engine costs more in memory: about a fifth in the benchmark. On one real node of 1 GiB with 2 GB in the page cache,
storage's threads took 129 and 145 µs a commit against 93 and 90, about half of the rise in compactions and half in reads.

## Large values

| option | verdict |
|---|---|
| Keep them in the tables | Not built. Each would be written about 15 times, which the 2,000 workers' rate could bear and the benchmark's could not. |
| RocksDB's blob files | They still fail with timestamps ([storage-layout.md](storage-layout.md)), and a flush spreads each over all keys. |
| One log, cleaned from its oldest file | 0.1.0. A bucket that leaves is spread over every file. Finding what is alive takes a disk read for each value or a pass over all keys. |
| **A log for each range of keys** | Kept. Cleaning a range passes only its keys, and a bucket of full size has files of its own. |

Shards halve as buckets do, so they line up without storage knowing of buckets. Their number is the cost: each drain syncs
every shard that was written to. With 1,024 shards the 33 MB buckets of the test would have had their own files too, but a
move forces a drain, so there are 128 to 256 until they reach 256 MiB.

The old sweep could trust its iterator only until the next drain. Now the writer marks the keys of the range in a small bit
set while it is cleaned, and only those are looked up. That also let the cache stop holding every large value's key.

A file keeps the range that it was begun with, so a store that has grown has files that are wider than its shards. They are
cleaned first, and by lookups if their range is too wide for a survey. Format 1's files are simply the widest, which is all
that its migration takes. A folder of 2.9 GB from 0.1.0, killed three times while it was being merged into levels, exported
the same bytes, and peaked at 3.1 GB.

### The cleaner's policy went wrong six times

Each was found on a tight disk, and none by the tests on a roomy one.

| what happened | cause | now |
|---|---|---|
| It moved eight bytes for each one written | Retired files wait for the safe point. They lowered the free space, which lowered the garbage allowed. | They count as free. |
| Writes were refused while garbage was tolerated | It did not know of the reserve. | It is told, and leaves room for a compaction too. |
| It was slowest when writes were refused | Its pace followed the writes. | It hurries as the spare space runs out. |
| Writers took each byte that it won, for minutes | It could not move without spare space. | Once writes are refused, it may use half of the reserve. |
| Freed files took as much as was free | They were deleted at a fixed pace. | The pace follows the spare space. |
| A small store in memory spent a sixth of its CPU on surveys | It cleaned three times within the retention time, over all of the history. | Garbage above the floor is left alone. |

It also stopped after the first 128 MiB of a row of 5 GB that had moved away, since nothing changed that would start a new
count. Garbage was first allowed two thirds of a disk's slack, as in the hour's run. That was too much for three nodes on one
disk, and is now half.

**A limit remains.** What is written and moved within the retention time needs room. Three nodes of 5.8 GB on one disk of 1.3 to
1.4 times their data, at 2,400 to 3,000 a second, were refused again and again while these faults were being found, and were not
run that tight afterwards. For a node of 200 GB at 250 a second that room is under a thousandth of the disk.

## Tombstones

A deletion became a tombstone under a new stamp, which kept it for a second retention time. It now takes the deletion's own
stamp, and can go at once. What starts the compaction is ours: 2,048 tombstones in one row, or deletions of a quarter of the
node. RocksDB's own trigger was not tried. It judges a table by itself, and a new table of a thousand scattered deletions looks
as dense as a queue, so it would push them through every level of the whole node. `DeleteFilesInRange` would be unsound for a
range that is being filled again, and a bucket is about one table anyway. A compaction filter has no Java form.

## What stayed, and what went

| part | verdict |
|---|---|
| The stage, the cache of newest versions, `CachedPages` | Kept: they are bounded by memory, and are what makes data in memory cheap. Not measured again. |
| `LookAhead` | Kept, and not measured again. |
| The key filter | Only for nodes whose keys fit it, and at most 32 MiB, so its pass after a start is bounded. |
| Recycled value files, the sweep, the full compaction when idle | Deleted. |
| The clock cache | Replaced by LRU with a share for indexes and filters. Reasoned, not timed apart. |
| Blocks of 4 KiB | 16 KiB, which keeps the index of 200 million keys in the cache. In the benchmark 4 KiB cost 170 and 198 µs against 158 and 182. |
| Filters in the last level | Dropped when they would not fit the cache. |
| 4 or 8 reading threads with 32 reads a task | 8 or 16 with 8. Changed together with the cache. |

## A node of 512 MiB

A tenth of the large run's memory would be 150 MiB, and no node is that small. The least, 512 MiB, has 32 MiB for storage. With
3 GB on a roomy disk it held 1,500 a second easily. Started with much garbage on a disk of 1.5 times its data, it fell to about
800 a second for five minutes, with waits of up to 50 s, and then recovered. Nothing was refused for lack of space in that time.
The likely cause is the cleaner's lookups in wide files, with no cache to speak of; it was not profiled.

## The roofline

A commit needs 3.5 disk reads, and the runs show 4.2 to 4.8 with indexes, cleaning and compactions. Here a read costs about 100 µs
of CPU, of which a quarter is switching threads and a quarter the page cache. So reads alone take 350 µs of the 500 that 2,000
commits a core allow, and the loops and the log take 300 more. Three replicas spent 503 in reads, 267 in the loops, 188 in
compactions and 133 on all other writing. Getting there needs reads that do not block a thread each, which RocksDB's Java
library does not offer, and fewer of them. PostgreSQL was not run under the same cap.

`use_direct_reads` was tried once, for 90 s on the three replicas. It cost the same CPU, 1,106 µs against 1,133, and p99 fell from
184 to 41 ms. It is off, since it gives up the page cache, which a larger node has plenty of. It is the first thing to try next.

## A full disk

The hang of 0.1.0 was each retry of a flush queueing work, where RocksDB recovers only with none queued. An empty write now asks
first. A load on a tight disk then found a second one. A compaction that runs out of space makes RocksDB refuse every atomic
flush until the whole compaction would fit, and without a flush the floor cannot rise and nothing is freed. Compactions that
would not fit are now not started.

**A limit remains here too.** While a compaction waits for room, flushes pile up in level 0, and at 60 tables RocksDB stops
them. That happened to a node whose tables had been written with a hundred times its memory, so that one compaction needed
over 1 GB where 0.7 was free. It showed as stuck, and needed more space from outside.

`bin/power-loss` passed on the final design, with 12 cuts in 200 s on four nodes and ext4.

## Wrong guesses

- That the hard part would be compaction. It was a few options; the cleaner's feedback loops took the time.
- That a CPU priority would shield the large run from the machine's other work. The loop device's own thread has none.
- That a test on a real disk with room says anything about one without.

## Other cases

Single runs with the small pages of `crawl`, on releases up to 0.6.0.

| other cases | measured |
|---|---|
| The node of 32 GB is killed and started, with under a minute of log | It served after 8 or 9 s. |
| A round of [erasure](../docs/internals/disk-format.md#erasure) on a node of 5.7 GB, a tenth of it garbage | 160 s of CPU, 8.5 GB read and 6 GB written, in 3.5 minutes. |
| Buckets move away from the node of 32 GB | In 140 s its live data fell by 1.7 GiB, and the space used by as much. |
| Half of a node of 3 GB moves away, with a retention time of 10 s | The disk was down from 3.7 to 1.9 GB half a minute after the last move. |
| A row with 1,000 live and 500,000 deleted columns lists ten | 450 ms within the retention time. Ten seconds later, as fast as a row without deletions. |
| One of three nodes is away for five minutes, at 750 commits a second | It caught up from the others' disks in 40 s, with no snapshot. |
| 1.9 GiB of small rows are imported four times over on 5,300 MiB, with a retention time of 10 s | The disk held 4,160 MiB at most. |
| A row of 5 GB on nodes of `--memory 512MiB` is imported, listed and moved, with a crash between | No node held over 391 MiB. |

## The rules in detail, at 0.5.0

The positions are divided into **shards** by halving, as buckets are, until each holds at most a 128th of the node's large
values, but between 16 and 256 MiB. Each shard appends to a file of its own, and a file holds keys of one range only.

A range is compacted on its own once the floor has passed its removal, as after a move. So is a row that has gathered 2,048 deletions, and all tables in turn once deletions add up to a quarter of what is left, or to anything on a full disk.

The space of what was deleted or moved away comes back after the retention time. While the disk has room, that waits until it is a sixth of a range's
large values or a fifth of the tables. On a full disk any amount comes back, if there is room to rewrite a table. A
snapshot that is held open keeps every version that was written since. Sizing turns this into disk sizes.

A bucket's size counts only each key's newest version. It is estimated from a sample of keys. Up to 1,024 buckets a
node, the standard error for an average bucket is about 3% at most, and values larger than the sample's unit count exactly.
