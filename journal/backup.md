# Scans in parts, holds, backup and restore

"Loading without locks" is superseded by [restore-job.md](restore-job.md).

## The problem

Everything in bulk passed through one client. On 30 machines a backup ran at 15 MiB/s, which is a month for 40 TB, against
a snapshot that lasts six hours. `verify` carried every value of every replica to one machine.

## Who copies

| option | verdict |
|---|---|
| Ship RocksDB's files | No work for each key. But values are in a log of their own, files mix buckets and versions, and a restore would need the same layout. |
| The node's core reads its rows and writes the file | It would need its own handling of locks, splits, moves and lost leadership in the middle of a part. |
| Each node runs a client against itself | Chosen. The client does all that already, and the command runs the same code for a plain folder. A page crosses loopback once. |

A node directs, not the command, since only nodes have the keys and see the folder. The director keeps nothing that the
archive or the cluster does not have, so taking over is the same as resuming.

Each attempt at a part writes a file of its own name. I first meant parts to be deterministic and overwritten, but a paused
node that wakes after the manifest is written could then replace a file, and with skipped buckets its bytes differ.
Conditional puts would also do, but not every S3 server has them. A resumed backup reads the finished files again for their
checksums, which spares a journal of progress.

## Loading without locks

| option | verdict |
|---|---|
| Transactions of 1,000 keys from every node | Two log entries and a lock for each key, and a resumed restore overwrites what was written since. |
| Versions at one fixed timestamp | A snapshot above it would see keys appear, which breaks P2. |
| Refuse all transactions during a restore | Safe, but `recover` must refill one bucket of a cluster that is in use. |
| A page commits in one step at a fresh timestamp | Chosen. Reads and prewrites in its span wait from before the timestamp is asked for, so the span acts as one lock. |

A page skips keys that have a value, which makes it idempotent. My first rule skipped any key with a version. That would
have silently dropped keys in a cluster that was emptied by deleting them, so a deletion counts only if it is newer than the
restore's start.

## Holds

They are in the control group's table and cap the fence, so a bucket needs to know nothing of them. The oracle's memory of open
snapshots would not have outlived a failover. A hold ends by the wall clock of the control group's leader: a wrong clock can
make a snapshot too old early, but never gives a wrong answer.

## What did not help

**Pages that are encoded once, on the worker** ([patch](backup-packed-pages.patch)). I guessed that handling each entry on the
node's thread, the client's thread and the copier's was half the cost. On one node with 1,000,000 `crawl` keys (352 MiB), a
backup took 4.8 to 5.3 s of CPU without it and 4.5 to 5.1 s with it, once warm. Those threads' cost is in copying bytes, not
in entries. The largest share, 2 s, is reading the rows: a step of RocksDB's iterator for each key, and a read of the value
log for each large value.

## Measured

Two-core virtual machines with one 2.5 GiB node each, joined by tunnels that use the same cores. Processors differ by up to
a factor of two. The data is `crawl`'s, 1,000,000 keys (356 MiB as stored) for each node, in the page cache, so the runs are
short and CPU-bound. The cluster was otherwise idle unless a row says so. Times include the command's start.

| | 5 nodes | 20 nodes |
|---|---|---|
| Backup to each node's own disk, first and second run | 12.5 s, 9.9 s (38 MB/s a node) | 13.7 s, 7.7 s (48 MB/s a node) |
| Backup to SeaweedFS, all of whose data went to one machine | 16.9 s | 46.5 s |
| Restore from there, with the check | 50.8 s (7.3 MB/s a node) | 63.4 s (5.9 MB/s a node) |
| `verify` | 13.2 s | 19.7 s |
| `export` in 20 parts, one on each machine (21,275,168 keys) | | 14 to 27 s a part |
| Backup to each node's own disk under `crawl` at 10,500 a second | | 56 s (about 7 MB/s a node) |

The machines shared no folder, so a backup to their own disks copied every part and was then refused, as it should be.

Under that `crawl` (just under half of a closed-loop peak of 22,900), the rate held and nothing failed. The p99 of each second was 102
to 174 ms in the 30 s before the backup and 107 to 194 ms during it. But the median was 80 ms with or without a backup, for a
reason that I did not find, and that would hide a few milliseconds more.

A backup to S3 during which one of 20 nodes was killed was restored on 12 nodes in 83 s. All 20 parts of an export had the same
checksum in both clusters.

Extrapolated to 40 TB on 600 such nodes, with a target that keeps up: a backup takes about 25 minutes when idle and 3 hours under
load, and a restore 3 hours.

## Yielding

At first a busy node only cut bulk work down to one thread of low priority and smaller pages. Under `crawl`, that backup
took about 30 s, and one of three generators collapsed. That generator shared its machine with the command and had warmed up for only 10 s, and
the run without a backup had a p99 of seconds too, so this shows little. The share of time, `bulk-percent`, has
therefore not been measured against its absence on equal terms. It is there because nothing else bounds what a thousand
scanning workers take from a node.

## What is still slow

A backup costs about 5 µs of CPU a key, and 200 MB/s of these keys on two cores would need 3.5. A restore goes through the log
and the ordinary write path of three replicas, key by key. To approach the disk's speed, each replica would have to read the part
itself and ingest it as a table file.
