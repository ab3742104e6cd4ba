# Beyond memory: PostgreSQL, the roofline and the stalls

## The problem

[Storage, measured again](storage-measured-again.md) left two misses and two gaps. Three replicas held 810 to 870 commits a second per core, against an aim of 2,000. Stalls of 6.7 s
were untraced. PostgreSQL had not been run under the same cap, nor universal compaction at size.

**They hold 1,000 a second per core, so that aim is still missed, and nothing that was tried comes near it. That is three times PostgreSQL's rate, and 1.8 times by CPU.**

"Quiet" figures are from a virtual machine of 32 cores that ran nothing else on the measured cores. "Busy" ones are from one at a load of 45 to 150. All are single runs.

## Every aim

| aim | measured | |
|---|---|---|
| An hour at 30 GB, 200 million keys and 900 buckets, on 1.5 times the data, with no refusal | [32 GB on 1.34 and on 1.30 times](storage-at-size.md) | met, with the goal |
| No stall over 250 ms in that hour | 85 and 329 seconds of 3,600, both busy. Quiet, at 16 GB: one in 900, of 268 ms. | missed; see [below](#the-stalls) |
| CPU and bytes written within 1.5 times those at a tenth | 1.19 and 1.25 times. The small node had 600 MiB, not 150. | met |
| Restart likewise | [8 to 9 s against 12](storage-measured-again.md#an-hour-at-32-gb), busy | met |
| A move likewise | 37 MB in 4.0 s against 58 in 4.2 | met for a bucket, and just for a byte |
| Space comes back within minutes | 1.7 GiB in 140 s of moves; half of a node 30 s after the last. After deletions, only `RocksRowsTest` and `TightDiskTest` show it. | met |
| A former queue row lists within three times a clean one's time | As fast, 10 s after the retention time | met |
| 2,000 commits a second per core at ten times the memory | 1,000 | **missed** |
| Twice PostgreSQL | 3.0 times its rate; 1.8 times by CPU | met by rate only |
| A follower that was away for five minutes needs no snapshot | [Healthy after 40 s](storage-measured-again.md#a-follower-that-is-away) | met |
| A row of 5 GB stays within `--memory` | 391 of 512 MiB | met |
| The sizing guide follows from the runs | [Sizing](../docs/sizing.md) | done |

## Against PostgreSQL

Three million pages, which are 5.7 GB a replica in lhstore and 11 GB in PostgreSQL. All three servers had four cores and 1,620 MiB together, page cache included. Quiet, in a closed loop.

| at once | lhstore: a second, p99 in ms, CPU in µs | PostgreSQL |
|--:|---|---|
| 24 | | 738, 158, 1,791 |
| 48 | | 1,195, 115, 1,861 |
| 96 | 4,010, 46, 942 | 1,328, 189, 1,693 |
| 256 | 4,155, 133, 935 | |

PostgreSQL had 192 MB of shared buffers a server, and was measured for 15 s each, top to bottom, soon after its load. It used 2.2 of its four cores and was still gaining, so its rate is no ceiling. Its CPU is one: 590 a second per core.
lhstore had run for 45 s before it was measured, and still paced its compactions. The gain over 810 to 870 is not the code's: full cores make larger batches, and no score was loaded beforehand.

## The roofline

With nothing cached a commit needs 3.5 disk reads: the page's key, its value, the score, and the policy every other time. This run made 3.0, with compactions. The aim allows 500 µs.

| µs a commit, over three nodes | at 2,500 a second | at 4,010 |
|---|--:|--:|
| The reading threads | 426 | 368 |
| The loops and the log | 639 | 300 |
| Writing rows, drains and flushes | 100 | 90 |
| Compactions | 189 | 136 |
| The JVM and the rest | 43 | 49 |

A bare random read of 4 KiB costs this machine 37 µs, so the disk's floor is 110 µs. The reading threads spend three times that. In a profile half of their time is in `pread`, 15% of it all in
waking the virtual disk, and the rest is spread flat over RocksDB. **With reads at their floor and no compaction at all, a commit would still cost 550 µs.** So storage alone can't reach the aim on these cores. The loops
and the log must shrink too, as they do at higher rates.

| attempt | result | verdict |
|---|---|---|
| Batched reads by io_uring, in a C program, quiet | 39 µs a read alone, 24 in twos, 11 in eights | Not built in. RocksDB's Java library has no io_uring, so only the value could be read so. That saves 26 µs at most, which is 3%, and only where eight values are wanted at once. |
| Direct reads, in the same program | 36 µs against 37 | No gain, as [before](storage-measured-again.md#beyond-memory) |
| Direct I/O for flushes and compactions only | 472 µs for three reads, as without | No gain |
| Blocks of 16, 8 and 4 KiB | 509, 518 and 484 µs for three reads, in 4.2, 5.2 and 6.5 calls | Within the noise: smaller blocks need more of the index. |
| Five times the memory for storage, under the same cap | 462 and 419 against 456 and 472. Drains and compactions took 48 and 42 µs a node against 89 and 64. | No change for real nodes, which have it already |
| Merging level 0 at 16 tables | Compactions took 24, 21 and 9 µs a node against 64 and 41. Reads were no dearer. | Not kept. It would save about a tenth, but doubles the largest job, and a listing seeks in every table of level 0. That was not timed. |
| Pacing background work | [No gain](storage-regulators.md#the-pace-of-compactions) | Deleted |

From the third row to the sixth, each of three replicas ran one variant, side by side on the busy machine, for 70 s at 1,500 a second.

## The stalls

Each node's threads were sampled every second for their time on a core and in the run queue, together with page faults, collections and the disk's waits.

| run, three replicas beyond memory | longest, ms | what the samples showed |
|---|--:|---|
| Busy, at a load of up to 150, 1,500 a second | 11,534 | The nodes needed 1.8 cores, and got 1.0 to 1.4 for ten seconds at a time. The loops waited for a core for 50 to 67% of the time. Syncs averaged 2 ms, and no loop had a page fault. |
| Busy, with priority | 489 | The disk took 716 MB of writes in that second, far more than the nodes made. Syncs or reads of over 100 ms on all three. |
| Busy, with the highest priority, 150 s at 2,000 a second | 214 | |
| Quiet, 80 s at 2,500 a second | 183 | The three nodes of 512 MiB each collected garbage for 110 ms, at the same time. |

So the long ones are no pause. In an open loop, a node that gets less CPU than its load needs builds a backlog: the longest transaction grew to 1.3, 3.4, 5.7 and 10 s within twelve seconds. The hour with 6.7 s had other work on its cores
in the same way, but was not sampled. No hour has been run on a quiet machine.

## Leveled or universal, again

The rows alone, with 360 MiB: eight million rows of 500 bytes that don't compress, and then as many random overwrites. That makes 4.2 GiB of tables, as many as a crawl's node of 12 GB has. The writer waited whenever
compactions fell behind. The options are those of [the patch](storage-at-size-universal.patch). Busy, side by side.

| | leveled | universal |
|---|--:|--:|
| Bytes written to tables, for each byte of rows | 6.2 | 3.9 |
| CPU, s | 244 | 174 |
| The most space, over the live size | 1.46 | 2.55, and 2.73 after two thirds as many more |
| The most temporary space, MiB | 693, as during the load | 4,416, which is the whole store |

**Leveled stays.** Universal writes 37% less and takes 29% less CPU, and compactions are a seventh of a commit. But it can't live on a disk of 1.5 times the data.

## Wrong guesses

- That blocking reads were the gap. They are 110 µs of 940.
- That a flood would compare the two compactions. Both fell behind at 100 MB a second, and the run measured only the backlog.
