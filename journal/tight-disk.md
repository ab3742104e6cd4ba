# A tight disk

## The problem

One node with 8 GiB of memory, on 5,300 MiB, was given ten million rows of 200 bytes (1.9 GiB), and then the same rows again. Half
way through the second import it said "disk full", and stayed so. Nothing was sized by the disk:

| part | took |
|---|--:|
| The reserve | 1,024 MiB |
| The log, twice `checkpoint-bytes` | 902 MiB |
| Tables, of which 1,600 MiB were in level 0 | 3,501 MiB |

The first level could hold 3 GB, so it was also the last, and the next compaction was the whole store. It needed 3.5 GB where 0.85
was free. RocksDB refused it once a second, for ever, and never chose a smaller one.

The same happened at size, by accident. While 32 GB were being written over on 43 GB, with 3 GiB for storage, a compaction did not fit
the 5.4 GB that were free. Level 0 reached 60 tables, and the writer hung for the 20 minutes that it was given.

## Options

| option | verdict |
|---|---|
| Tell users to leave 5 GB | It was the rule. It does not help the second case, which had them. |
| Size everything by the file system's size | Kept for what is fixed at the start: the reserve (a sixteenth), the log (a thirty-second between checkpoints) and the stage (a sixty-fourth). Not enough for compactions, since a large disk can be tight too. |
| **Size the levels by the free space** (`JobSizes`) | Kept. The first level holds an eighth of it at most. RocksDB merges level 0 once it is that large too, so one option bounds both the largest job and the stale copies. It changes only by a third down or double up, since compactions make the free space swing. |
| Never stop writes for level 0 | Not built. The node would go on until the disk was full, and deletions would still free nothing. |
| Slow the writers by RocksDB's limits on pending bytes | Not built. A drain is one batch of up to 192 MiB, so its delay is seconds, and the node would count as stuck. |
| **Do a refused compaction in pieces** (`PiecewiseCompaction`) | Kept, for when the room goes suddenly. The oldest tables of level 0 go into an empty level, cut finely, and then down one table at a time. |

Two smaller rules follow the free space too. Compactions hurry once they owe more than an eighth of it. And old tables are deleted at
once, not at 128 MiB a second, when they take more than an eighth.

## Results

Single runs, with the disk in memory, a retention time of 10 s, and other heavy work on the machine.

| | imports that finished | the most that was used, MiB |
|---|--:|--:|
| 0.2.0 | 1 of 4 | 4,831, and stuck |
| Sizes by the disk, and pieces | 4 of 4, but it was full six times | 5,227 |
| Also deleting at once | 4 of 4 | 4,160 |

The node of 32 GB that had hung was started with the new code, and had no compaction pending after three and a half minutes. It took
two pieces; smaller levels did the rest. That was before old tables were deleted at once, and it counted as full for a moment.

The price is more compaction on a tight disk: 17 GB in the first two imports, where 0.2.0 had written 3 when it
stopped. With 12 GB free or more, a node of 4 GiB has the same sizes as before; with 25, any node.

## Room that goes in mid-compaction

A compaction that had begun ran on into the full disk, and the test took the room only at a quiet moment. RocksDB 11.8 can abort its compactions. So `CompactionRoom`, which now owns
all of the above, does that when they have more left to read than is free. RocksDB then asks again, is refused, and the pieces take over. The check runs five times a second and before each drain.

The test of the reserve failed on busy machines because it took "no bytes pending" for "done". A compaction could still be running then, and its old tables were not yet deleted. It now waits for both, as often as before. Twelve copies at once
on two busy cores left 7.2 MiB free at least, where the limit is 3.9.

## Limits

A table can't be rewritten with less room than its size. One of 64 MiB needs about 170 MiB free beyond a stage, which a reserve of the default size
has on any disk from 4 GiB on. A [spare file](bugs/no-room-for-one-table.md) holds it against other programs. Without the stage set aside, jobs that each took half of what was left came within 1.5 MB of a full disk in the test. History within the retention time needs room as before.

## Two faults found by reading RocksDB

- Its Java library makes a manual compaction's cancel flag only at the first `setCanceled`, and a running compaction keeps the
  pointer that it began with. So closing waited for the whole of a range's compaction. The flag is now set to false first.
- The bytes that compactions wrote were the sum of all levels less level 0. Both figures are rounded to a KiB, so the difference fell
  now and then (18,254 to 17,180 in the test). The levels below 0 are now added up.

## Wrong guesses

- That compactions' inputs were the only temporary space. With small jobs they ran at over 128 MiB a second, and 1.5 GB of old tables
  waited for the paced deletion.
- That the pieces would do most of the work. Once the levels follow the free space, they are rarely needed.
