# Data five times the memory

*The runs and targets of the first release, as they were published. Current figures are in [the manual](../../docs/performance.md).*

The target: with data five times the memory that the nodes may use, page cache included, [`crawl`](../../docs/internals/benchmarks.md) holds
1,000 commits a second per core for 15 minutes, with no stall over 1 s. **It was met, with the value cleaners at work: the longest
transaction took 0.34 s.** No check was wrong. That is about all that the cores can do, so see [sizing](#sizing).

```sh
sudo bin/large-data /var/tmp/large /sys/fs/cgroup    # /sys/fs/cgroup/memory with version 1 cgroups
```

The script puts three nodes of `--memory 640MiB` in one cgroup of 2 GiB, pins them together to four cores, and loads
1,900,000 pages. It offers 4,000 transactions a second until every node's value cleaner has begun, and then measures. The
nodes share a file system of 30 GiB on a loop device, about three quarters full, which makes the cleaner start sooner and
move more than on a roomy disk.

It takes about 30 minutes, needs `jq`, and exits with 1 on a miss. `LIMIT_MIB`, `NODE_MIB`, `DISK_GIB`, `PAGES`, `RATE`,
`RUN_SECONDS`, `CORES` and `PORT` in the environment change it. It has been run only with version 1 cgroups.

## Figures

One run of `95e7beb`, on a 32-core AMD EPYC VM with one virtual disk and ext4. For its first twelve minutes the simulator kept 16 other cores busy.

| | measured |
|---|---|
| Stored at the start, all replicas | 10,850 MiB, 5.3 times the memory |
| Throughput | 4,001 a second; none dropped or failed; 13 million checks, none wrong |
| p50, p99, p99.9 | 21, 90 and 139 ms |
| Longest transaction | 340 ms |
| CPU, all three nodes | 917 µs a commit, or 3.7 of the 4 cores |
| Disk, all three nodes | 38 KB read and 21 KB written a commit |
| Moved by the cleaners | 4,150 MiB, the closing check included |
| Write amplification | 3.7: the bytes that a node writes for a commit, log included, over what it stores for a page with its links |
| Peak resident memory of a node | 505 to 513 MiB |
| A node's folder at the end | 8.9 to 9.1 GiB |

The seven one-minute runs before it shared the disk with fault tests, at a load average of up to 87. One of them had a transaction of 2.3 s.

## Sizing

On data beyond memory, plan for well under 1,000 commits a second per core: on [a busy machine](../tail.md#data-beyond-memory) an earlier
build fell to 824, with waits of many seconds. Give a node more than the least memory: one of 512 MiB has 32 MiB for storage, and one of 640 MiB
has 160. [The journal](../storage-cost.md#the-cleaner-on-data-beyond-memory) has where the CPU goes.
