# The speed of the crawl, step by step

The goal was four times PostgreSQL's rate on 12 cores, about 160 µs of server CPU a commit. The result is in
[docs/performance.md](../docs/performance.md). The steps here were timed on an otherwise idle 32-vCPU VM on a shared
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

## What is left

At 42,800 a second on five nodes, in cores: the loops 4.2 (1.6 of it in the kernel, for sockets), compactions and
flushes 2.2, reads 1.1, the row writer 1.3, the log 0.7. The loop's profile is flat: no method of ours has 4%, and most
samples are cache misses. So the next gains are structural:

1. **Depth.** p99 binds before the CPU does. The store commits about 52,000 a second when overloaded, but a transaction
   is five round trips, each with a quorum inside, and one pause anywhere delays them all. Reading the disk during the
   confirmation round would save one turn.
2. **Values once.** The shared log and the value log each hold every page.
3. **The hottest score.** At 42,000 a second over 400,000 pages it is written about 38 times a second, and a round takes
   25 ms, so its queue grows without end (p99.9 of seconds). Less depth is the only cure that the promises allow.
