# The layout of versions: stamps, a stage, and a value log

This is the layout as first built. [storage-cost.md](storage-cost.md) has what changed in the stage, the cache and the cleaner. [storage-at-size.md](storage-at-size.md) has today's compaction and cleaner.

## The problem

A crawl commit is 15 row writes and 3 point reads over three replicas, and nearly every write is an overwrite that must
stay readable for 60 s. The aim was 70 µs of CPU for all of it, clean-up included. At 70,000 commits a second the history
is four times the live data.

`RowsBenchmark` plays one replica, and counts the whole process's CPU (its own key-making included, the kernel's
write-back threads not), times three. Unless said otherwise the key spaces and the rate are an eighth of the real ones,
memory is 512 MiB, and the figure is for the second and third retention periods. The machine was shared, at a load of 6
to 90 on 32 cores, and runs of one build differ by up to 15%. **None of these figures is from a quiet machine.**

## Layouts

| layout | µs a commit | notes |
|---|---|---|
| (a) Key and timestamp as the key, a prefix filter, a sweep of busy ranges | 345, 354 (load 6); 383, 415 (load 81) | The commit "Add the data folder, the shared log and the rows". A read is a seek in every level, about 20 µs. |
| (a) with blob files | 313, 283 | The sweep reads every blob: Java's iterator cannot skip values. |
| (b) RocksDB's timestamps with blob files, leveled | 163 in the first period | `storage-layout-blobs.patch`, on that commit. **It then failed**, see below. |
| (b), universal compaction | 134 in the second period | Failed likewise. |
| (b) with 16-byte pages, as if they were pointers | 114 | 59 of it in `write`: random insertion into the skip list. |
| The same in sorted batches of 256,000 rows | 63 | `write` fell to 25. This pointed the way. |
| (c) Timestamps, a stage in memory, and our own value log | 127, 113 (load 84) | |
| (c) with look-ahead, the newest-version cache, the key filter and fewer merges | 84, 72 and 77, 70 (load 74 to 93) | Runs on either side of the second run of (a). With 3.5 GiB and a fifth of the size: 70, 72. |
| (c) with compressed, paced tables: **kept** | 95, 109 (load 71) | The crawl turned out to be bound by the disk. With 3.5 GiB and a fifth of the size: 87, 86. With 2 GiB, and pages of the 1,400 bytes that the client's compression leaves: 76, 74 (load 39). |

## RocksDB's timestamps, soundly

They make a read one `get` behind a whole-key filter, and clean-up a side effect of compaction. Four things were in the
way.

- **A key's timestamps must rise in the order of writing.** Commit timestamps do not after a clear. So the timestamp is a
  stamp from the node's counter, never below the commit. A read of an older version bisects over stamps.
- **Versions come again**, after a restart and, as the simulator found, after a snapshot from a leader whose rows were
  ahead of its log. A table of the highest commit by key hash says when a lookup is needed to skip one.
- **Java cannot raise the low mark.** `CompactRangeOptions` offers it only with a compaction, and takes a timestamp of two
  longs. One call goes to the C interface in the same library. Keys get their timestamps because a batch leaves the keys
  of the default column family alone.
- **They do not work with blob files** in RocksDB 11.8.1. Both runs ended in "Key mismatch when reading blob" once the
  low mark had moved. The likely cause is that the last level zeroes a key's timestamp, and the blob keeps the old one.

A deletion is a version like any other, because its start is needed. Once the safe point has passed it, it becomes a
RocksDB tombstone, which RocksDB keeps for as long as anything lies under it.

## The stage

Writes go to a hash table outside the heap, and 48 MiB at a time into RocksDB, sorted and as one batch. One batch is what
keeps a crash's remains a prefix. Ingesting table files would save the memtable as well, but as far as I know RocksDB
refuses files that overlap existing keys when timestamps are on; I did not try it. A listing merges in its row's staged
keys. A scan of a range and an export have the stage drained.

## The value log

Writing 2,560 bytes cost 1.7 to 9.1 µs of CPU into a new file (the kernel clears pages, and the virtual machine faults
them in), and 0.3 µs into a recycled one. Direct writes also cost 0.3 µs, but make a read 35 µs where a cached one is 1.
So: buffered, recycled files. The cleaner moves only values that are still the newest, as new versions with the same
commit. Older ones just wait for the safe point, so no pointer is ever changed in place. At twice the live size it moved
18% of what was written, and at three times about 4%.

## Reads

In real nodes `get` was 14% of all CPU, and the cleaner 5.8%, mostly cache misses in index blocks and filters. A cache of
newest versions, written through, brought them to 5.6% and 2.3%. One filter over all keys then took most absent keys away
from RocksDB. It is rebuilt after each start, in the background.

## Options that were tried

With 1,100-byte pages, on (c) before the cache. The base was 94 to 107.

| option | µs a commit | verdict |
|---|---|---|
| Leveled compaction | 103, 110 | No better, and it writes more as a node grows. |
| Universal, merging at 10 runs | 95, 98 | Kept, as 8 runs and at least 4 at a time: 825 MB of compaction output against 1,155. |
| 16 KiB blocks | 91, 89 against 103, 94 beside it | Within the noise; 8 KiB was too. Not kept. |
| No memtable filter | 106, 100 | Not kept. |
| `mmap` reads | 414, 492 | Reads took 100 µs or more each. |
| Huge pages for `malloc` | 106 against 114, on (b) | The launcher sets it. |

Whole indexes and filters have a cliff. With 64 MiB of memory and 770 MiB of small rows a commit cost 445 µs, since lookups
read whole filters again. Partitioned, it cost 132 µs, and they were no slower when everything fits (76, 74 against 79,
79). In that small run the longest write took 112 ms, and the process peaked at 195 MiB with a 64 MiB heap.

Not tried: other kinds of memtable, whose scans and flushes sort everything again, and building the batch's bytes in
Java, since the JNI calls of a drain are 1.5% of a node's CPU.

## Bytes and bursts

On a quiet machine three nodes filled the disk's 600 to 850 MB/s with half of their cores idle, and syncs of the log
stalled behind bursts. In two runs of three nodes at 12,000 commits a second:

| | before | LZ4, and a limit of twice the intake |
|---|---|---|
| table bytes of one node | 1,227 MB | 807 MB |
| table writes of all nodes, per 100 ms: mean, p99, peak | 37, 597, 913 MB/s | 23, 130, 141 MB/s |

Side by side, LZ4 cost 76, 74 µs against 69, 74. Runs made minutes apart suggested up to 17 µs, and the real nodes showed
no change (234 and 235 µs). What the pacing does for the log's latency is not measured: others were using the disk.
RocksDB's self-tuning limiter moves 5% a step, too slowly for a load that starts at once.

## Sizes

RocksDB's estimates know nothing of the stage or the value log, and count garbage: under (a) they gave 3,468 MiB for
1,087 MiB of live data, which would have split the file for good. So sizes come from a sample of keys, drawn by hash in
proportion to size, as in FoundationDB. It is saved with each checkpoint, and replay brings it up to date. It also tells
the cleaner how much is live, and when an idle node should compact.

## Data beyond memory

Three nodes of 512 MiB with 10.4 GiB between them, on four cores, at 4,000 commits a second (`bin/large-data`, as it was
then: no loop device, and the cleaner not yet at work). The machine's load was 45 to 80 throughout.

| run | result |
|---|---|
| 1. As it was | Collapsed from the first second and stayed so: p99 of 5 to 10 s, with drops and failures. Stopped after 155 s. Begun again without a backlog, the same nodes held the rate. |
| 2. A larger table of commit bounds; CPU priority over the machine's other work | Held, but for one episode of 9 s with a longest wait of 4.4 s. Stopped after 243 s. |
| 3. Also four read threads for two, and compactions at 10 MiB/s or more for 32 | Held for 900 s. The longest wait was 1.8 s, during a 2 GB burst of other writes: still a miss. |

**The collapse.** The write lane was busy 96% of the time, and five of six thread dumps had it in `History.peek`. The
writer looks a key up when a later commit has already passed through the key's slot in the table of commit bounds. A small
node had 8,192 slots for 20,000 writes a second. So once commits were a second late nearly every write read the disk, on
one thread, which made commits later. The table now has 262,144 slots on every node. Offered 8,000 a second on the same
data, without priority, one run of 25 s each: 2,481 a second before and 4,205 after, with the write lane at 87% and 29%.
The nodes were restarted between the two, and the machine's load fell from 55 to 47.

**Run 2's episode** fell inside one node's full merge, which at 32 MiB/s takes about a core, with two read threads that
were 40 to 60% busy at other times. Both were changed at once for lack of time, so I don't know which mattered, or whether
the cause was the machine's other work.

Considered and not built: Bloom filters of recent keys beside the table, which cost every write another cache miss; and a
low CPU priority for compactions, which could stall writes on a saturated node.

## Power loss

`bin/power-loss` shuts the file system down under frozen nodes. Copying a loop device's backing file was the first idea,
but the kernel goes on writing during the copy, so it is no state that a disk ever had.

| file system, nodes | cuts, by turns of one node and of all | result |
|---|---|---|
| ext4, 4 | 6, and 28 | No wrong answer, lost commit or damaged disk |
| ext4, 3 | 24 | The same. The metrics showed the cleaner moving values. |
| XFS, 3 | 23 | The same |
| ext4, 4, after the changes in [storage-cost.md](storage-cost.md) | 20 | The same. Its keys fit the cache, so no sweep is likely to have run. |
| ext4, 3, with the value log's syncs taken out | 1 | Caught: a node called its disk damaged |

The backing files were in memory, so syncs were faster than a disk's. The runs include splits, snapshots and
checkpoints, and with four nodes also moves.

## The review

Its findings are in [bugs.md](bugs.md). These held up, by reading:

- Values are synced, with their names, before the batch that points to them reaches RocksDB. The list of files is in that
  same batch.
- A file is freed only below the floor, the floor is at most one above the last flushed stamp, and RocksDB syncs the
  floor to its manifest. So a crash cannot bring back a pointer to a freed file.
- The node logs a safe point before the rows act on it, and an open export holds the floor at its own safe point.
- A reader that meets a freed or recycled file looks the key up again.

## Wrong guesses

- That RocksDB would cost the 3 to 5 µs a put of the design-study figures. That is the insertion alone.
- That blob files would carry the pages.
- That RocksDB refuses a read below the low mark as soon as it is raised. It does so only from its next flush on. Until
  then a stale snapshot's read found a version whose value file was freed, and the node took that for damage and gave up
  a sound disk. A chaos run found it; the model test never read below the safe point, and now does. The rows now check
  the mark themselves.
- That CPU would be the limit. The disk was.

## Known limits

- A commit timestamp far in the future lifts the node's stamps with it, and clean-up there waits until the safe point
  catches up. So [such a commit is refused](bugs/far-commit-stops-clean-up.md).
- An open export holds back the node's clean-up.
- A snapshot's versions are old, so the writer looks up each one as it installs them. This is not measured on data beyond
  memory.
