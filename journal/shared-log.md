# The shared log: recycled segments, direct writes, and no names to sync

## The problem

Every commit waits for two syncs of this log on two nodes, so an append should be one write and one `fdatasync` with no
metadata behind it. The design-study figures were 125 µs for a prewritten file and 233 µs for a growing one. Hundreds of
small nodes must also fit one disk, and one batch can be over 100 MiB.

## How to write

`LogBenchmark`: 3,000 appends to recycled segments, on ext4 on a virtual disk without FUA. The machine was shared and at
load 54 on 32 cores, one run each, so only the larger differences mean anything. CPU of the thread, and wall time, in µs:

| batch | buffered, `fdatasync` | buffered, `O_DSYNC` | `O_DIRECT`, `fdatasync` | `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|---|
| 3 KB | 85, 480 (the first run, with a cold JIT) | 51, 328 | 48, 300 | 47, 294 |
| 30 KB | 77, 441 | 73, 487 | 67, 505 | 73, 542 |
| 300 KB | 167, 794 | 164, 832 | 143, 748 | 140, 834 |

I expected direct writes to halve the CPU. They save about a tenth: the cost is the two trips to the device and the
wake-ups, not the copy. They won anyway, because a log that is never read then takes no page cache from the values.
`O_DSYNC` gained nothing, and a separate sync lets a write that failed for lack of space be told from a failed sync: the
first is repeated, and after the second nothing succeeds. A file system that refuses direct writes gets buffered ones.

An append costs about 50 µs plus 0.3 µs a KB, so the number of syncs decides the log's share: 5.5% of a node's CPU at
15,000 crawl commits a second, with the encoding.

## The third sync of an idle commit

A commit needs two syncs in a row, and one with several keys waits for three. Each leader starts to sync its own lock at once. A moment later the other leaders' locks arrive, for which it is a follower,
and those wait for that sync to end before theirs begins.

A leader's own sync matters only once a follower has answered, so it could wait a little for them. In the simulator, with syncs of 5 ms and hops of 50 µs, the median commit of five keys took 18.0 ms, and 13.6 with
a wait of 250 µs; one key took 12.4. On a real disk with syncs of a few hundred microseconds, switched in one run, the median idle `crawl` was:

| wait | ms |
|---|---|
| None | 2.21, 2.34, 2.42 |
| 100 µs | 2.27, 2.18, 2.43 |
| 250 µs | 2.45, 2.46, 2.74 |

The timer's wake-up costs what the sync did. So it is only [a patch](coordinator-variants.patch), for an idle cluster on slow disks. Two syncs at once were not tried: a later batch could then be durable behind a torn one, which
replay takes for damage. In a profile of an idle commit, over half of the loops' time is wake-ups and system calls, and no method of ours has 2%.

## How to preallocate

| option | verdict |
|---|---|
| `fallocate` | Java has no call for it, and the first write to an unwritten extent still changes metadata. Not built. |
| Zero whole segments ahead, on a thread | Another thread, and megabytes for each idle node. Not built. |
| Grow in the append itself, then recycle | Built. A small append that passes the file's end carries 128 KiB of zeros with it. |

A new log takes 132 KiB. The price is that small batches are written twice until the log has reached its working size.
Segments are a quarter of the live log, between 1 and 64 MiB.

Naming a segment after its first batch would put a rename and a sync of the folder into the append that starts it. So
names mean nothing, and the first frame gives the order.

## Torn or damaged

A recycled file holds stale frames and stale users' values. Stale frames have lower sequence numbers. A value could hold
the image of a later frame, and make a torn tail look like damage, so each header starts with a secret salt. Frames are
padded to 4 KiB, 2 KiB a sync on average, so a torn write cannot reach an acknowledged frame.

Only the last batch can be torn, since each is written after the one before it is durable. So an intact header with a
later sequence, anywhere, proves damage. A flipped bit in the last batch cannot be told from a tear by the segments alone:
that takes [a mark of the log's end](log-end.md).

## What went wrong

The first version kept as many spare segments as the log had live ones at each `dropThrough`. A second call that dropped
nothing then deleted the spares, and the test of reuse saw 41 files made for a log of 2 MB.

## Values are still written twice

With pages compressed, the log was 3.1 GB of a node's 6.0 GB in one crawl run, and the value files 1.6 GB. Letting the
rows point into the log would save the latter. It needs the place of each value inside a batch, which the log sees only
as bytes; reads through the page cache; and a cleaner that parses batches. Not built: the log would have to grow, which
[doubles the cost of a sync](storage-cost.md#values-once-not-built).
