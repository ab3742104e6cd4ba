# The speed of the crawl, step by step

The goal was four times PostgreSQL's rate on 12 cores, about 160 µs of server CPU a commit. The result is in
[docs/performance.md](release-0.1/performance.md). The steps here were timed on an otherwise idle 32-vCPU VM on a shared
host, old and new alternately, with servers on 12 cores and 400,000 to 500,000 pages. The storage steps have
[their own entry](storage-layout.md), and so have [threads](threads.md) and [hot rows](hot-rows.md).

## Costs that the design never had

These were in the first version, so there is no "before" to time.

- Locks stay in memory and the log. Only versions and rollback markers reach RocksDB.
- Conflict checks are answered from an array of recent writes. Three transactions in a thousand read the disk for one.
- A bucket's commands share a log entry, all buckets share a frame and an fsync (0.14 to 0.18 fsyncs a commit over all
  nodes), and secondary commits ride with the next entry.
- Followers check nothing and keep no overlay.

## Steps

| step | before | after | method |
|---|---|---|---|
| 1. Huge pages for the heap and for `malloc`; commits name their lock by number | 9,432, 9,033, 11,781 a second | 18,689, 21,377, 23,761 | 6 nodes, 1,000 at once |
| 2. The new row layout | about 410 µs a commit | 231 to 348 µs, but only 22,400 to 26,300 a second | 3, 4 and 6 nodes; separate runs |
| 3. LZ4 in the client | 25 to 30 KB to disk a commit | about 13 KB, with paced, compressed tables | `vmstat`; separate runs |
| 4. Touch the VM's memory before measuring | 168 to 842 µs from one trial to the next | 194 to 323 µs | separate runs |
| 5. A pace of at most 250 µs between a busy loop's turns | 37,731, 35,728, 29,482 | 40,457, 42,817, 32,742 | 4, 5 and 6 nodes, 800 at once |
| 6. No pace while a hot row has a queue | `hot` 8,067 | 12,934 | 3 nodes, 128 at once, one pair |

Step 1 was two changes at once, so we don't know their shares. The profile had shown a tenth of the loop in hashing and
comparing keys to find a lock, which can't explain a doubling; most of it must be the pages. Under nested paging a TLB miss
is dear, and a skip list misses on every step.

## Wrong guesses

- **That the job is bound by CPU.** After step 2 only five or six of the twelve cores were busy, and the rate had hardly
  moved. `vmstat` showed 600 to 850 MB/s of writes, all that the virtual disk gave, and fsyncs stalled for up to 800 ms.
  The parts list had priced RocksDB calls and system calls, and not bytes. Every value is written six times, so
  compressing it once, in the client, was worth more than anything in the profile.
- **That the noise was ours.** System time swung between 8% and 33% with no change in load. A fresh VM's memory is backed
  by the host only when it is first touched, and a growing page cache touches 200 MB a second. Filling and freeing the
  memory first removed most of that.
- **That a longer pace is better.** With turns 1 ms apart, a commit cost the least that we saw, 168 µs. But a transaction
  is about 28 turns deep, so the median was already 30 ms, and the rate within the limit was no better: 14,989, 20,791
  and 14,246 against 19,019, 14,932 and 19,307 without. That version is the present one with `LONGEST_PERIOD_NANOS` at
  1,000,000. The 250 µs runs also had less waiting for the host's CPUs than their partners, so part of step 5 may be luck.
- **That any queue for a row should stop the pace.** Near the crawl's peak its hottest score has a queue too, and the
  whole cluster lost its batching for one transaction in a thousand. The pace now stops only where queued turns are
  over 2% of a node's commits. That refinement was not timed by itself.
- **That compactions cause the tail.** [Running them at a low priority](speed-low-priority.patch), at a fixed 42,000 a
  second, gave a p99 of 218, 1,663 and 643 ms against 2,032, 297 and 713. It was dropped as no gain.
- **That eight seconds warm a JVM.** `read` measured 0.6 times PostgreSQL after 8 s of warm-up, and 1.4 times after 20 s.
  The `crawl` comparison had 15 s and a search behind it, and `hot` only 8 s, so `hot` may be understated too.

## Second pass

At 42,800 a second on five nodes the first version used, in cores: the loops 4.2 (1.6 of it in the kernel), compactions and
flushes 2.2, reads 1.1, the row writer 1.3, the log 0.7. [The storage steps](storage-layout.md) then halved all but the
loops, which now bind: they are 88% busy while four of the twelve cores are idle. So the rest of this pass was about the loop.

The host's other tenants moved a run by up to a third, more than any effect that we were looking for. Two methods got round that.
One switches a variant on and off every second within a run. The other runs two builds *in one cluster*, on two nodes each, and
compares the CPU of their loops, which see the same load at the same moment. The second resolves about 3%.

All runs are closed loop with 800 or 1,000 at once. "Quiet" means that the VM waited under 4 s in all for its host's CPUs.

| tried | result | method | kept |
|---|---|---|---|
| Search for a key during the confirmation round | 29,100 to 31,600 a second, each ±2,000; 300 to 275 µs | switched | yes |
| Also answer from memory and the page cache on the loop | 48,900 and 47,200 a second at 165 and 170 µs, against 50,600 and 46,700 at 180 and 175 | quiet runs | yes, for the CPU |
| A second thread for the sockets ([patch](threads.patch)) | 42,200 a second at 203 µs; 30,900 with reads off the loop too; 46,500 so on four nodes | quiet runs | no |
| Seven nodes | 41,000 a second at 240 µs, with twice the frames | quiet run | no |
| Four nodes | 45,500 a second at 149 µs, against 48,000 at 171 on five | quiet runs | a tie |
| Three more nodes with `--role control`, for the oracle | A timestamp takes 0.3 ms and not 1.7. Five nodes: 52,800 against 48,000 a second. Four: 44,600 against 45,500. p99 rose by 3 and 16 ms. | quiet runs | no |
| The parallel collector | 2% less in the loop | one cluster | no |
| A heap that starts at its full size | A sixth as many pauses, but of 7 to 52 ms and not 3 to 28, probably since they touch fresh memory | one cluster | no |
| A core of its own for each loop | 2% more on one node, 9% less on the other | one cluster | no |
| Not reading a lock's cold key and value at its commit | nothing, though the profile gave it 5% | one cluster | no |
| Turns 600 µs apart; a client's flushes 0.2 or 1 ms apart; four client threads; idle priority for compactions | nothing better than the noise of ±5% | switched | no |

Wrong guesses of this pass:

- **That a profile taken by attaching late names the right method.** It put 5% in a hash map's `shiftKeys`. With
  `-XX:+DebugNonSafepoints` from the start, the same samples were cache misses in the caller.
- **That removing such a miss saves its time.** The loop is about 85% busy at any high load, because it starts the next turn as soon
  as there is anything to do. A small saving becomes a few more turns, each with its own frames.
- **That idle cores could take the sockets.** Every hop gained two hand-offs, and frames are parsed on one core and used on another.
  A read's time on the server rose from 1.5 to 2.1 ms.

## Stalls once clean-up runs

Version 0.1.0 was measured with 15 s of warm-up and trials of 8 s: 34,109, 39,059 and 28,125 a second, or 2.28, 2.60 and 2.14 times
PostgreSQL. We took the target for met. But the value cleaner had hardly started in so short a run, and the larger stages of
this pass put the first merge off to 100 s. So the next search had 90 s of warm-up. Its closed loop reached 51,000 to 58,000 a second,
and its results were 3.01, 1.73 and **0.92** times. In the last, every trial missed for over half a minute, even at 18,866 a second.
Version 0.1.0 was never measured this way, so we don't know whether this pass made the tail better or worse.

One run at a fixed 36,000 a second, watched in steps of 6 s:

| time | what ran | worst second's p99, ms | to disk, MB/s | mean sync, ms |
|---|---|---|---|---|
| 18 to 66 s | flushes only | 22 to 60, and **174** once | 400 to 470 | 0.5 to 0.6 |
| 66 to 96 s | the cleaners too, moving 8 MB/s | 18 to 34 | 420 to 460 | 0.5 to 0.6 |
| 96 to 132 s | all five nodes merge, on up to 2.7 cores | 26 to 71 | 490 to 580 | 0.6 to 0.7 |
| 132 to 192 s | the cleaners, and discards of up to 390 MB/s | 23 to 72, and **152** once | 400 to 480 | 0.5 to 0.7 |

The guess was that merges or discards stall the disk. This run doesn't show that: its two worst seconds fell outside the merge, and one
came before any clean-up. Three more runs at that rate had a p99 of 38, 58 and 404 ms over 150 s, and were not watched. Their VM waited
3, 3 and 10 s for the host's CPUs, so the host may have a part in it. [On separate machines](scale.md#the-same-code-on-two-networks) p99 also stepped up
once the safe point began to move.

Means had hidden it, so one more run counted the slow syncs and the slow turns of each node in each second. After its first 20 s it
had 13 seconds with a p99 over 55 ms. The log's syncs took over 25 ms in eight seconds, **each time on four or five nodes at once**.
They took over 100 ms in the two seconds that match the worst stall (p99 634 ms), about 122 s into the run, which is when the merges
ended in the run above. A loop's turn passed 25 ms in only one second, during that stall. So the long stalls are the shared disk's, and not
the loops'. Several lesser bad seconds had no slow sync.

That looked like the disk. [The next pass](tail.md) found several causes, and the disk was the least of them.

## What is left

At 48,000 a second on five nodes, a commit costs 171 µs: the loops 95, the row writer 23, draining its stage 22, flushes 14 and
the log 14, with compactions on top in a long run. Of a loop's time, 29% is system calls, 12% parsing, 9% reads and 7% applying;
no method of ours has 4%.

Four times PostgreSQL is about 60,000 a second. The CPU would just allow it. Latency does not: a turn takes 0.4 ms, a transaction
waits for about twenty of them and two fsyncs, and with the slowest of five prewrites and the client's own queues the median is 19 ms
and p99 50. A higher rate means longer turns, and more nodes mean more frames. What would help is fewer round trips, and the promises
fix those: two for timestamps, one for reads and two for the commit, each with a quorum inside.

The hottest score sets a limit of its own. Over 400,000 pages at 42,000 a second it is written 38 times a second, so a round of 25 ms
lets its queue grow without end.
