# Deleted means gone

## The problem

A deleted value was still readable in a log segment 20 minutes later. Reading the code for every place that a value reaches found eight, and none had a bound:

| place | why it stayed |
|---|---|
| The log | Segments are written over only as fast as the node writes, and a quiet node took no checkpoint. |
| Old checkpoints | They hold the values of locks, rolled back or not, in tables that were merged only once there were eight. |
| The tables | RocksDB compacts where writes pile up. |
| Value files | The cleaner leaves garbage alone while the disk has room. |
| The end of a value file | What a crash left beyond the listed length was ignored, not removed. |
| Spilled tails | They had a limit in bytes, and none in time. |
| `damaged/` | Nobody deleted it. |
| RocksDB's manifest | It has no values, but the first and last key of every table that there has been. Its `LOG` has only warnings, and no keys. |

Snapshots for other replicas are streamed, and have no files. [The manual](../docs/internals/disk-format.md#erasure) says how each place now lets go.

## Options

They were weighed by arithmetic, and only the winners were built.

| option | verdict |
|---|---|
| Encrypt, and forget the key | It needs a key for each value, and the keys then have the same problem. |
| Compact only where something was deleted | Rows are hashed. A thousand deletions touch most tables of a node, and a crawl writes over something in each within seconds. |
| RocksDB's `periodic_compaction_seconds` | An old version goes only when it meets the newer one, which may take a period for each level. It gives no figure for a gauge either. |
| **Go round the positions, and compact each range through all levels** | Kept. A step is about as large as the first level, since each begins by merging level 0 into that. So no step grows with the node until it is a 256th of it, and RocksDB cuts it into ordinary jobs anyway. |
| Have the cleaner empty every value file in each round | The first plan. A retired file is freed only when the safe point passes. A backup that holds it for six hours would leave a third of all values on the disk twice, and a retention time of a week nine times. It would also keep what had died long before the snapshot. |
| Copy a file without its dead values, and rename it | It writes the whole file for one dead value, and has to swap it under the readers. |
| **Write zeros over the dead values** | Kept. It needs no space. A list that is synced first makes it safe against a torn write. |
| Zero old log segments, and use them again | It writes as much as growing new ones does, and in a burst. They are deleted instead, one for each append. |

The clock is the node's time of day, saved with the rows. The safe point would not do: it stands still under a snapshot, and what died before must go all the same.

## The cost

One round on a node with 5.7 GB, 35 million keys and 0.6 GB of dead values, with no other load, on a machine that other work kept busy. The last column
assumes the same mix, and a round in 18 hours.

| | measured | at 200 GB |
|---|--:|--:|
| CPU, of which a third is compaction | 160 s | 0.09 cores |
| Read | 8.5 GB | 4.6 MB/s |
| Written, 2.5 GB of it tables | 6.0 GB | 3.2 MB/s, beside the crawl's 15 |
| Time, when in a hurry | 210 s | 2 hours |

So a day is the default. An hour can't be held at 200 GB, and a week would save a tenth of a core. At 2 TB a round would take 20 hours at that rate, which is why [the pace](#the-pace) changed.
Latency during a step has not been measured on a quiet machine.

## The pace

0.6.0 read 2 or 8 MiB in a call, and 64 only in the last eighth of the deadline. A trace of 1 GB on four crowded cores showed where a step of 272 MB goes in a hurry: 1 s of scrub, 1.2 s of pruning, and 3 to 9 s of compaction.
A call of 211 ms was followed by 189 ms of nothing, since calls began only on the period. By the code, the pruning came from the test's short deadline, which made one period's lag look like an absence.

Now a step gets the time that is left if every range, in its order, is to be done by seven eighths of the deadline, and at most its share of a round. `StepPace` spreads the step's bytes over half of that, and leaves the rest to the compaction.
It takes the shorter of the last two gaps between calls, since one pause made it read a whole step at once. It keeps nothing from one step to the next.

| the longest wait | before | now |
|---|--:|--:|
| `ErasurePaceTest`: 2 TB in small, on a clock that stands while RocksDB compacts | 24.5 hours | at most 21 |
| A real node with 1 GB of small values and 43 s, which stand for 2 TB and a day. One run, on crowded cores. | not run | 40 s |
| The same with 12 s, or 7 TB | 44 s | not run |

No real node of 2 TB was run, and the changes' gains were not measured apart. By that trace, the limit at 7 TB is the one thread that compacts. Two ways round it were weighed, and not built:

- RocksDB's subcompactions. Their threads are made for each job, and would inherit the idle class, where `SpareCores` would neither see them starve nor lift them. A stalled compaction can stop writes.
- Several ranges at once. They share the tables at their edges and in the upper levels, and would take the threads that ordinary compactions need.

A first test had 16 steps of two calls each, and so measured a step's fixed calls more than its pace: 22 hours, against 41.5 with the constants. It now has more memory, and so fewer steps.

## What went wrong

- **Reads could jump over a tombstone.** A deletion became one as soon as the safe point had passed it, which can be before the floor has. The eraser then took the versions below it for dead.
  A read that was too old, and bisected over stamps, still found them, and `RowsModelTest` failed in two of four seeds. A deletion now waits for the floor.
- **A new node saved its times only at its first step,** up to 4.5 hours after its start. One that was restarted more often would never have erased anything. The test of restarts had let
  a day pass first. The gauge showed it, in a run that was meant for something else.
- **The test of the manifest proved nothing.** It restarted the node, and every start writes a new manifest. It is now a test of its own, which fails without the renewal.

## Limits

`damaged/` stays until the node is refilled, since it may be the only copy of something. A copy of a bucket gets new stamps, so its old versions are [pruned](bugs/copy-under-hold-keeps-values.md).
A step counts only up to the time at which the node [had last caught up](bugs/returning-node-keeps-deleted-values.md).
The gauge covers the tables and the value files. The log and the tails have none of their own.

## The rules in detail, at 0.5.0

| where it was | how it goes |
|---|---|
| Checkpoints, which hold the values of locks | There is a new one at least every 6 hours, and each step compacts the old ones away. |
| The log | At least every 6 hours, and within a minute of a start, it goes on in new files and deletes the old ones. |
| `spill/` | Entries are dropped after 6 to 18 hours. A replica that still needed them gets a snapshot. The rows of a snapshot go as they are sent. |
| `damaged/` | It is deleted after 18 hours, but only once each of the node's buckets is refilled and has no hole. On a full disk it goes at once, if each is refilled or has a proven, current majority without this node. Until then, and after a recovery or a new `init`, it may be the last copy of other values, and stays until you delete it. |

A deleted key's name goes in the same way, from RocksDB's manifest too, once no hold keeps the record of its deletion. So a chain of
incremental backups keeps names until its next link. A replica that is copied during a hold keeps them until that ends.
