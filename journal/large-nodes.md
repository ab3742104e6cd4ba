# Thousands of value files, and a node of 200 GB

**Problem.** With 1 TB of values in sparse files, 0.6.0 held 14,800 descriptors, and each drain synced up to 4,096 files one by one. No node of 200 GB had run for longer than 100 s.

## Syncs

2,048 files on ext4, each with 33 KB appended. Three rounds of a small Python program, at a load average of 25.

| option | ms | verdict |
|---|--:|---|
| One by one | 831 to 1,183 | As it was. |
| `sync_file_range` on all, then one by one | 345 to 676 | Each still costs a flush of the disk. |
| Eight threads | 272 to 345 | |
| **Sixteen threads** | 224 to 246 | Kept, with a thread for every 32 files, so a small node starts none. |
| `sync_file_range`, then sixteen threads | 213 to 273 | No better. |
| `syncfs` | not run | It waits for all that compactions and other programs have written. |
| Fewer shards | not run | Each cleaning and each move of a bucket would grow with the node. |

Erasure used to sync every file that had been written to, after each list of blanks. It now syncs the one that it has changed.

## Descriptors

A file is opened when it is used, and the earliest is closed once 2,048 are open. Reads are spread evenly, so a cleverer order would gain nothing. A node's loop never opens one: it leaves that read to a thread.
A file that waits for its sync stays open, or the kernel might forget a failed write. Beyond 1,024 of those, each further one is synced in the background.
A checkpoint still writes the buffers of all shards at once, so with small values a node of 2 TB has some thousands more open for a moment. The tables' descriptors are not bounded.

## The run

One node had 200 GB of live data in 1.2 billion keys and 1,024 buckets, with one loop and `--memory 8GiB`. It was filled in the order of positions with values of zeros, among which lay 500,000 pages of `crawl`.
That took 11 GB on btrfs with zstd, in an image inside another of fixed size. [large-nodes.sh](large-nodes.sh) offered 750 commits a second for 30 minutes. It is a single run, whose second crash was made by hand. Other work overloaded the machine's 32 cores.

| minutes | what went on | a typical second's p50 and p99, ms | longest, s | CPU a commit, µs | load average |
|---|---|--:|--:|--:|--:|
| 0 to 8 | | 76, 123 | 3.3 | 1,050 | 55 |
| 8 to 11 | Six buckets move to a new node | 142, 227 | 1.6 | 1,750 | 70 |
| 11 to 14 | Their ranges are compacted | 187, 285 | 1.5 | 1,380 | 78 |
| 14 to 16 | A crash: 20 seconds have no commit | 240, 387 | 28 | | 128 |
| 16 to 22 | | 190, 283 | 1.5 | 910 | 111 |
| 22 to 24 | Another: 18 seconds have none | 159, 285 | 23 | | 77 |
| 24 to 30 | Erasure, at the pace of 2 TB a day | 104, 173 | 1.4 | 1,840 | 56 |

Of 1.3 million commits none failed, and none of 5.4 million checks was wrong. The generator dropped 29,571 arrivals, all around the crashes, since the buckets had no other replica.
The node had at most 3,831 descriptors. Writes waited once for a drain, for 1 s, as the first move began.

**The target of a p99 within 50 ms was missed: it was 1.1 s over the whole run.** In the first 13 minutes a call to the log took 17 ms on average, and one in 35 took over 50. The node called its own disk slow. The pauses of 1 to 3 s were not traced.

Erasure had a tenth of a day, and did two steps of a 32nd of the node, in about 165 and 220 s. The round allows 202 s for each, and the deadline 270. Compaction took 90 and 160 s of that, on one thread.
So [the pace](erasure.md#the-pace) holds at about 2 TB, with little to spare.

## What it can't show

- **Latency.** The disk was two loop devices deep, and the cores were shared.
- **A real disk's load.** Zeros compress, so far fewer bytes were read and written than a server would see. For the same reason erasure's compactions wrote little.
- **Data beyond memory.** The page cache had no limit.
- **Compaction debt.** The tables began in perfect order, and half an hour adds a hundredth to them. No level filled up.
- **Cleaning.** The disk was roomy, the values short, and btrfs is not [punched](punching.md).
- **A whole round of erasure, three replicas, or 1 TB.** The node had 512 shards, so only `ValueLogTest`, with 4,096, reaches the bound on open files.
