# The crawl's tail

## The problem

Runs long enough for merges and clean-up had a p99 of 38 to 404 ms at 36,000 a second, and the rate search gave anything from 0.9 to
3 times PostgreSQL. [We had blamed the disk](speed.md#stalls-once-clean-up-runs), since the logs of four or five nodes were slow at once.

The runs here had five nodes on 12 cores and 1,000,000 pages, on a 32-vCPU VM that ran nothing else of ours, unless they say otherwise. Its
host was shared, and took freed memory back. [The results](release-0.1/performance.md) are from another VM.

## It was not the disk

This time `/proc/diskstats` was read every 50 ms. At 36,000 a second, p99 over 170 s was 53.5 ms.

| second | p50, p99, ms | writes, MB/s | a write, ms | discards, MB/s | time in flushes |
|---|---|--:|--:|--:|--:|
| An ordinary one | 11, 16 | 392 | 0.11 | 0 | 51% |
| The worst two, during merges | 60, 129 and 48, 135 | 505 and 517 | 0.19 | 0 | 23 and 25% |
| The most discards | 19, 58 | 409 | 0.18 | 1,017 | 46% |

In the worst seconds the disk was *less* busy. A sync is timed by its thread, and `schedstat` showed that a node's log thread had waited
19 s for a core while running for 31 s. Its loop had waited 9 s. Syncs were slow on all nodes at once because all nodes merge at once.

## Causes and changes

| cause | evidence | change |
|---|---|---|
| **Our own generator.** Its ZGC heap started at 6 GiB and could grow to 31. | With those options, 38,000 a second fell to almost none for about 8 s in every 26, and p99 was 9 s. With a fixed heap, touched at the start, the same running cluster gave 28 ms. We did not trace what ZGC was doing. | `bin/compare` fixes the heap, for every system. This may have been the "spell of stalls" that gave 0.92 times. |
| Background threads take whole time slices from loops and logs. | The next table. | `Urgency` |
| G1 shrank the heap to 540 MiB, and collected every 0.8 s with ten threads. | The five nodes were paused for 8.5 s of 220, each pause holding up nearly everything. Median 6 ms, longest 118. | See [garbage-collector.md](garbage-collector.md#pauses-on-busy-cores). |
| All nodes take their checkpoints together. | At 45,000 a second p50 leapt from about 27 ms to between 45 and 250, every 9 s. | Each takes its first one early, by a share that depends on its id. This was not timed by itself, and the phases drift. |
| Overwrites turned the cache's ring, which pushed out keys that were still read. | After ten minutes, reading threads were 14% of all CPU. | Entries are overwritten in place: 0.3%, but in a run of three minutes, so the two don't compare well. The test shows that the ring no longer turns. |
| Value files were deleted whole. | Found by reading. | They are cut in steps, and tables are deleted at half the former rate. Not timed. |

## Priorities

A script set them from outside on the running nodes, changing the variant every 2 to 4 s. Each figure is the p99, in ms, of the median
second and then of the second at the 80th percentile.

| | 38,000 a second | 48,000, which is too many | three small nodes on 4 cores, cleaners at work |
|---|---|---|---|
| Nothing | 25, 31 | 49, 169 | 83, 108 |
| Short slices for loop, log and collector | 22, 30 | | |
| Background at a lower priority | 26, 30 (idle class) | 59, 84 (nice 10) | 71, 99 (nice 5) |
| **Both** | 21, 23 (nice 10) | 56, 103 (nice 19) | 48, 58 (nice 5) |

Neither half does much alone, which is why [lowering the compactions alone](speed.md#wrong-guesses) had looked useless. Nice 5 won over 10
and the idle class on paper only: a loop uses whatever CPU it finds, in ever smaller turns, so a background with no share would starve until
writes stall. The script also used the batch class and reached the collector's threads. The code does neither.

## Tried for one transaction at a time, and dropped

Switched every second, on 200,000 pages. [The patch](tail-idle.patch) has both, and the pace below.

| | `crawl`, one at a time: p50, ms | `hot`, 128 at once: a second |
|---|--:|--:|
| As it is | 2.65 | 18,812 |
| Secondary commits wait for the heartbeat, to save their syncs | 2.86 | 18,350 |
| And a sync waits 60 µs for more records | 3.06 | 17,908 |
| And 120 µs | 3.18 | 17,746 |

The guess was that 15 syncs on one disk make the time. Probably it is the 28 or so wake-ups, which get slower the idler the cores are.
The measurement was also unfair to both systems: it began straight after the load, with five cores still merging. It now waits for quiet.

## Data beyond memory

At a load average of 64 to 93, the 15-minute run had held 3,297 of 4,000 a second, at 1,112 µs each, with 9,197 failures and waits of up to 39 s.
That miss was probably the busy machine's. On an idle one, three small nodes on four cores did 7,400 a second in a closed loop before their
cleaners began, and about 5,000 as they did. At 4,000 the loops and logs take 1.7 cores, nearly all of it for turns and not for commits,
so a longer pace was tried:

| least time between turns | cores at 4,000 a second | p50, ms | closed loop, 256 at once |
|---|--:|--:|--:|
| Up to 0.25 ms, as it is | 3.51 | 19 | 7,484 |
| 0.6 ms | 3.38 | 25 | |
| 1.2 ms (1.5 in the closed loop) | 2.94 | 27 | 5,641 |
| 2 ms | 2.82 | 38 | |

That is CPU which a node gives back by itself when it is needed, so a pace that follows the run queue was not built.

## On a second machine

`cb22236` ran on another VM of the same size, in three rounds with the peers. Its closed loop of 512 did 33,000 to 40,000 a second, where the
first did 47,000. At a fixed 42,000 for 150 s, p99 was 586, 786 and 502 ms there, and 32.5 ms on the first.

The two searches that ended low had their spell of misses about when the first merge ends, and so had [an earlier stall](speed.md#stalls-once-clean-up-runs). So
we suspected discards once more, made RocksDB delete at the pace at which it writes (`a1d2815`), and watched one run on a third such VM, truncating
a file of our own in two quiet spells.

| seconds | what ran | p50, ms | the host took, cores |
|---|---|---|---|
| 10 to 14 | our own discards, 400 to 520 MB/s | 112 to 147 | 3 to 7 |
| 27 to 67 | flushes and cleaners | 78 to 156 | 2 to 9 |
| 88 to 103 | five merges, on up to 2.7 cores; the loops got 2.4 to 3.9 cores and not 4.4 | 245 to 4,751 | 1 to 8 |
| 121 to 125 | RocksDB's deletes, 120 to 210 MB/s | 70 to 75 | under 1 |

That host was short of cores throughout, and some transactions timed out, so the run is no measure of speed. But discards did nothing, and the queue began with
the merges, as the loops lost their cores. The change was taken back. Five nodes that are loaded alike merge at the same moment, so on shared
cores the rate that holds is what is left beside five merges. Spreading them over time would give back about one core of twelve, by arithmetic; it was not built.

## The tail of longer runs

On the final code a fixed 42,000 a second had a p99 of 766 ms, so we tried 32,000, and got 274, 272 and 285 ms, with the longest at 1.5 to 1.8 s. That was too
alike for noise, and the search passed 36,000 to 44,000 between them. So the third run was watched from outside. The nodes committed 22, 42, 26, 29 and 41
thousand in the first five seconds of the open loop, and then 31 to 34 in every second, right through the merges. `bin/compare --rate` warmed up in a
closed loop and gave the open one a single second, and a percent of 150 s is a second and a half. The run above that gave 32.5 ms had had ten.

We took that for the cause, and it now warms up at the rate too. **That did not cure it:** at 36,000, p99 was 178, 274 and 167 ms.

## Three more causes

The comparison now writes each second to `seconds.csv`. Beside it, one script read every thread's CPU time each second, and another read the loops'
and logs' system calls and page faults every 10 ms. Each row is one run, on a host that was slower than before (240 to 260 µs a commit, not 210 to 230).

| code | a second | seconds | p99, ms | what the slow seconds were |
|---|--:|--:|--:|---|
| `f3e9778` | 36,000 | 120 | 356 | Stalls of 100 to 250 ms in most seconds, one of over a second, and then the merges |
| [The heap touched at the start](tail-pretouch.patch) | 36,000 | 120 | 434 | The frequent stalls were gone. The long one and the merges were left. |
| The heap touched in the background | 36,000 | 150 | 537 | The host took up to 8 of the VM's cores, so this shows nothing. Its log of deoptimizations was useful. |
| And merges spread out | 32,000 | 170 | 177 | Only the long stall |
| And native LZ4 | 34,000 | 170 | **39.9** | A few seconds of 50 to 85 ms |

**First touches of the heap.** In a stall no thread was blocked and no collector ran. One node's loop was 99% busy, two thirds of it in the kernel, and its log
synced 2 to 9 times in 100 ms and not 70. That loop had about ten page faults in each such 100 ms, and none at other times. G1 was growing its young
generation into huge pages that had never been used, and under this hypervisor each cost about 7 ms, which the guest counts as its own system time and not as stolen. A loop
fills one every 7 ms. We had measured `-XX:+AlwaysPreTouch` [by the pauses](garbage-collector.md#pauses-on-busy-cores), and left it out, but the faults
fall between them. It probably explains the one good run too, since pages that were freed a moment ago cost 0.1 ms; we did not check that.

| | `cluster up`, five nodes of 8 GiB | an idle node |
|---|---|---|
| `-XX:+AlwaysPreTouch` (the patch, on `f3e9778`) | about 15 s until the load began, and every restart waits too | takes its whole heap |
| **`HeapPages`**: `madvise` from a background thread, once an eighth is in use | about 8 s, as before | stays small at first |

**One rare branch in the client's compressor.** The long stall came after about two million commits in every run, so we suspected a table of the
generator's that doubles. It has none. `-Xlog:deoptimization` showed the same branch of the Java LZ4 compressor in both runs that had the log. The method fell back to slow code, and
the generator's workers took 7 cores and not 4 while they committed almost nothing. So locks grew 100 ms old, and the nodes asked about a lock for the first time. That threw away their own
hottest compiled methods, on all five at once: the compilers took 4.4 cores, and the stall of 0.3 s became one of 2 s. Native code has no such state.
It is used only from Java 25 on, since a review pointed out that earlier collectors wait for it.

The second half remains: a node's first use of a rare path, as in its first failover, costs a second or two of slow code.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` forbids such speculation. On two nodes of four in one cluster, the loops then took 13.8 and 13.6 s of user
time against 12.4 and 11.8, in fewer turns, and the drains twice as much. That was too dear.

**Merges in step.** Five merges took 2.5 to 3 cores for 37 s, the loops waited up to a fifth of the time for a core, and p50 was 40 to 100 ms. The pace had
counted only writes, and rose with every flush during a merge. On a large node it now counts a merge's reads too, and rises only from 20 sorted runs on. The
merges then took 1.5 cores for 65 s. A lower pace for all writes was rejected on paper: with values that don't compress, flushes would fall behind. Staggering the nodes
would help only where they share a machine. A review found that the later rise left too little speed before RocksDB's own brake, so it is now steeper.

With all three, [34,000 a second held](release-0.1/performance.md#for-two-minutes) where the host took under 40 s of CPU in a turn, and not where it took 71 or 757. In
the search that ended lowest, `vmstat` had 10 to 24% stolen through the failing trials. A transaction waits for about twenty turns of five loops, so it meets every pause of
any of their cores, whereas PostgreSQL's other backends go on. That is reasoned; we did not take cores away on purpose.

Wrong guesses: `Cells.shareBytes`, which is under 0.4% of a loop; the start of the open loop; and a hash map's `shiftKeys`, [for the second time](speed.md#second-pass).
The lesson is that a whole run's p99 can't tell causes apart. Any one of the three was enough to miss the limit, so the first two fixes showed no gain in it.

## What is left

At 45,000 a second the loops take 54% of the CPU, the row writer 16, drains 10, the log 9, flushes 5 and the cleaner 3, with merges on top.
A third of a loop is system calls: a `send` costs about 20 µs here, and a turn makes five or six. The rest is spread over cache misses, none
above 5%. Applying entries on another thread would take 13% off the loops, but ten of the twelve cores are in use by then.

## With `begin()` at a low rate

From 2,000 clients on six cores, p99 had jumped between 35 and 109 ms at only 3,000 to 5,000 a second. Two runs recorded each second's latency beside each thread's CPU time.

| cause | evidence | change |
|---|---|---|
| That rate was not low. `begin()` never used a coordinator. | At 5,000 a second a direct commit cost 783 µs, 313 of them on socket threads: four of the six cores. A calm second had a p50 of 12 ms and a p99 of 20. | `begin()` now uses one, and loops that are short of cores [make larger batches](thrift.md). |
| The host | In the five worst seconds of that run it took 15 to 18 of the machine's 32 cores, and p99 was seconds. | None is possible. |
| The compilers | The second run had the new code, at 2,000 a second, on four cores with its generator. Four of its seven worst seconds, with 47 to 109 ms, were among the first seven after a warm-up of 10 s. The compilers then took 0.6 to 2.1 cores. | None |

Its median second had a p99 of 21 ms, and the whole 100 s had 42. One second with 171 ms is unexplained: no thread was unusually busy, and other programs shared the disk.

A wrong guess: that a new log, which grows until its first checkpoint, has slow syncs. Side by side for 20 s, appends in place and with growth both had a p99.9 of under 5 ms.
