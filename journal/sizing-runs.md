# The runs behind the sizing rules

[Sizing](../docs/sizing.md) has the rules. These are the runs and estimates that they come from. Those with small pages are of 0.5.0 or earlier.

## Measured with real pages

These are single runs of [`bench crawl --real-pages`](../docs/internals/benchmarks.md), whose pages are generated to match that sample. The data fitted in memory, no answer was wrong, and the machine was crowded, so trust bytes more than times.

| a commit, with `--pages 5000 --concurrency 64` on three replicas | |
|---|--:|
| CPU on the nodes | 4.8 ms |
| CPU in the client, and zstd's part of that | 2.0 ms, 1.1 |
| Written to the disks: the log, large values and tables | 378 KB: 205, 104 and 49 |

| one node with 60,000 pages, or 14 GB before compression | 0.6.0, `lz4` | now, `zstd` |
|---|--:|--:|
| Live data, and the disk, MiB | 4,300, 5,520 | 3,060, 4,090 |
| Used on average, MiB | 5,090 | 3,610 |
| Of that, large values and tables | 4,040, 710 | 2,280, 980 |
| Requests refused for space | 64,000 | 0 |

That was ten minutes at 120 commits a second, with a retention time of 5 s. [The journal](punching.md) has the script, and a run with 60 s.

## Measured with small pages

These are single runs of [`crawl`](../docs/internals/benchmarks.md), whose page is stored as 1.3 KB and has 3 links, with every answer checked, on AMD EPYC virtual machines with ext4. Reads are a third to a half of each figure for CPU.

| | one node | one node | one node | three replicas |
|---|--:|--:|--:|--:|
| Live data, GB | 32 | 16 | 3.2 | 17 in all |
| Keys, millions, and buckets | 201, 900 | 100, 450 | 20, 90 | 15 each, 64 |
| Memory with the page cache, MiB | 1,500 | 768 | 600 | 1,620 in all |
| Disk, and the most that was used, over live data | 1.30, 1.21 | 1.40, 1.24 | 1.55, 1.46 | roomy |
| Garbage at the start | much | much | none | none |
| Minutes, at commits a second, on four cores | 60 at 1,500 | 15 at 1,500 | 10 at 1,500 | 1.3 at 2,500 |
| Wrong, failed or dropped | 0 | 0 | 0 | 0 |
| p50, p99 and longest, ms | 10, 153, 1,778 | 6, 40, 268 | 5, 21, 55 | 11, 49, 183 |
| Seconds with a transaction of over 250 ms | 85 | 1 | 0 | 0 |
| CPU a commit, µs | 1,172 | 1,189 | 986 | 1,400 |
| Disk reads, and KB written, a commit | 4.9, 14 | 5.0, 17 | 4.3, 11 | 3.1, 32 |
| Copying a bucket, four at once | 37 MB in 4.0 s | | 58 MB in 4.2 s | |

The largest run shared its cores and disk with other heavy work, and the others had theirs alone. Give a node its cores: one that gets less CPU than its load needs
builds up a backlog of seconds. A node of 512 MiB is too small for a tight disk.

A commit costs less on busier cores, since the batches grow. With 96 transactions at once, on the last column's cores, memory and pages:

| | commits a second | p99, ms | CPU a commit, µs |
|---|--:|--:|--:|
| lhstore | 4,010 | 46 | 942 |
| PostgreSQL 18 with two standbys | 1,328 | 189 | 1,693 |

PostgreSQL waited for the disk, and was still getting faster when its minute ended. Its CPU would allow 2,400 a second.

With nothing cached, a commit needs three and a half disk reads: a block of the tables for the page, the page's value, a block for the
score, and one for the policy about every other time. Writes need none.

[The journal](storage-at-size.md#other-cases) has restarts, moves, deletions and huge rows at these sizes.

## Measured at 200 GB

One node with 1.2 billion keys and `--memory 8GiB` was offered 750 commits a second for 30 minutes, through compactions, six moves, two crashes and erasure. No answer was wrong. It served 16 s after a start, and about 20 s after a crash.
Its values were zeros on a compressing disk image, whose syncs often took 25 to 100 ms, on an overloaded machine. A typical second's p99 was 120 to 390 ms. So [this run](large-nodes.md) doesn't show what latency a real server has.

## Extrapolated

The figures assume the small pages' mix: three fifths of the bytes in large values, and
about six million keys in each GB. Real pages have two thirds, and two million.

| | 200 GB | 2 TB |
|---|--:|--:|
| Disk, for small pages and for real ones | 305 GB, 245 GB | 3 TB, 2.4 TB |
| Memory, and `--memory` within it | 10 GB, 8GiB | 100 GB, 48GiB |
| Tables, and their levels below level 0 | 77 GB, 3 | 770 GB, 4 |
| Indexes and block cache, as a share of the tables (1.2% in the largest run) | 2.2% | 2.7% |
| Shards of large values | 500 to 1,000 | 5,000 to 8,000 |
| Open files, most of them for tables | 4,000 | 30,000 |
| The largest compaction, and the most that the cleaner takes at once | 4 GB, 1 GB | The same |
| Disk reads and writes at 250 commits a second a node, with three replicas | 1,200 a second, 15 MB/s | The same, and a fifth more written |
| [Erasure](../docs/internals/disk-format.md#erasure) on top of that | Within a day: a tenth of a core, 5 MB/s read and 3 MB/s written | Within a day: ten times as much |

A start opens every table and replays the log since the last checkpoint, which is about a minute of it at most. At 2 TB, use a
`--bucket-size` of 1GiB or more, so that a node has at most 2,000 buckets and their sizes stay accurate. Erasure uses at most two cores, which is enough for about 2 TB a day. On a larger node, set
`erase-millis=604800000`, a week.

## Repair and growth

A node that takes no writes copies buckets as fast as it can. Under load it slows down as its writes begin to wait longer, but not below 4 MiB/s. `bin/lab copies` measures that.
A new node with three cores was filled with 1.4 GB of small keys at 131 MB/s ([method](copy-pace.md)).

**An extrapolation:** when a server with 200 GB is lost, about 40 neighbours send and 16 take its buckets, however large the cluster is. The busiest copies 16 GB.
After the wait of 33 s, that takes two minutes at the rate above, ten at 27 MB/s, and about an hour if the load leaves only the least rate.

## Many machines

- **Small transactions.** With the data in memory, 20 machines of 8 cores with `--loops 3` carried 150,000 commits a second from 2,000 clients through [link agents](../docs/link.md), at 334 µs each. That was 60% of their peak, in [one short run](full-load.md#fewer-machines).
  Forty with 15 loops each needed over twice the CPU, so don't add loops that will be idle. On those shared virtual machines the median commit took [about 135 ms](../docs/performance.md#on-separate-machines). Beyond memory, the rules above give 300 cores and up to 750,000 disk reads a second.

## Running it yourself

```sh
sudo bin/large-data /var/tmp/large /sys/fs/cgroup    # /sys/fs/cgroup/memory with version 1 cgroups
```

The script makes a file system on a loop device, writes the data straight into the nodes' folders, and writes half of the
pages over so that there is garbage. Then it starts the nodes in one cgroup, crawls, kills them and times the restart. It
needs `jq`, takes about 90 minutes, and exits with 1 if a transaction was wrong, failed or took over 250 ms. It has been run
only with version 1 cgroups.

| variable | default | meaning |
|---|---|---|
| `NODES`, `BUCKETS` | 1, 900 | Every node has a replica of every bucket. |
| `PAGES`, `SCORES` | 13400000, `--scores` | 32 GB and 201 million keys. With `SCORES` empty, the scores start absent. |
| `DISK_MIB`, `RESERVE_MIB` | 46080, 1024 | The file system for all nodes, and their `disk-reserve-bytes`. |
| `LIMIT_MIB`, `NODE_MIB` | 1500, 1200 | The memory of all nodes with the page cache, and each one's `--memory`. |
| `RATE`, `RUN_SECONDS`, `RETENTION` | 1500, 3600, 60s | The crawl. |
| `CORES`, `PORT` | 0-3, 7400 | The nodes' cores and first port. |

This runs PostgreSQL under a cap on its memory, and `--systems lhstore --nodes 3 --lhstore-option=--memory=512MiB` runs lhstore under the same:

```sh
sudo bin/compare --systems postgres --rounds 1 --pages 3000000 --server-cores 0-3 --memory-cap 1620 --concurrency 24,48,96 \
  --postgres-option shared_buffers=192MB --postgres-option max_wal_size=2GB --postgres-option wal_keep_size=2GB
```

With version 1 cgroups, add `--cgroup /sys/fs/cgroup/memory`.
