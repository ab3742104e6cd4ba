# Scans in parts, holds, backup and restore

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
