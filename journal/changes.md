# Changes between two snapshots

## The problem

A pilot of the web indexer could not go into production. Every backup copied everything, a search index downstream could not learn what had changed, and a bad release could not be undone.
All three need the keys that were written or deleted between two timestamps, exactly, and at a cost that follows the changes.

## A read, not a feed

| option | verdict |
|---|---|
| Ship each bucket's log to subscribers | It gives every version at the lowest lag. But the log holds locks and not commits in order, and is dropped at each checkpoint. A subscriber needs state in every leader that survives splits, moves and failovers, and a second way to catch up. |
| A scan that filters by commit | Chosen. It leaves a read mark, goes through the lease and waits for locks by the scan's own code, and is resumed by key, so no node keeps anything for a reader. Following is the same read in a loop. |

The price is that a reader sees no values between two snapshots, and that each round asks every bucket.

It is an operation of its own on the wire, with the scan's message. A field in the scan would have been ignored by an older node, whose answer would have looked like a great many changes and no deletions.

Timestamp 0 stands for an empty store. So a new reader needs no separate first scan, and expiry gets each key's last commit from the same call.

## How long deletions are kept

A key's newest version is never cleaned up, unless it is a deletion. So changes from any timestamp, however old, are exact as long as the later deletions are there. A chain of daily backups needs that
for days, and an ordinary hold would keep every overwritten page too.

A hold of deletions lets the fence pass. The deletions stay from the oldest hold or the safe point, whichever is lower. That needs no new field in the table, and never falls, because a hold is granted only at or above it.
A node must still not go by the table alone: it may get a bucket from a node with a newer table, or restart with an older one. So it logs its own bound beside its safe point, and sends it with snapshots. An older node sends none, which
stands for its safe point.

A commit that is resolved late needs nothing more. Its deletion is kept by its commit timestamp, not by when it arrived, and a reader waits for its lock.

Restores and recoveries replace rows with no record, and already leave a horizon. The earlier timestamp is checked against it. That is not enough for a reader that followed nodes which were later given up: their timestamps can lie above the horizon.
A client that learns of a recovery refuses its open snapshots, and now also changes from one. A timestamp that was saved and is passed to another process can't be told apart, so the manual says to begin again after a recovery.

## Finding the changes

My first plan was to skip the tables that hold nothing newer. It fails for this data. Rows are hashed, so a compaction spreads 1% of changes over every table, and over most blocks: with 130 small keys in a block, over 73% of them.
I did not build the other options, and their costs here are estimates.

| option | verdict |
|---|---|
| Skip tables by their newest timestamp | Works only until the next compaction. RocksDB also zeroes the timestamps below its floor, which is where a hold of deletions reads. |
| A pass over all keys, without values | The first version, and still the fallback. It costs the nodes 1 µs a key, which for small values is a third of a full export. |
| A second family with each recent key | A second insertion and its compactions for every write: about 5% of `crawl`, used or not. |
| Lists of whole keys for each drain | About 75 bytes a write, and 8% of `crawl`. A day's hold would take 39 GB on the user's node. |
| A table in memory of the newest commit by hash range | It needs many more slots than there are changes, and is lost at a restart. |
| Lists of 38 bits of each row's hash, with a time | Chosen. 8 bytes a row, written in the drain's own batch, where the keys are sorted already. It holds no name, so nothing in it has to be erased. |

- Each entry has its own time. With one time for a drain, a timestamp in the middle of a load would have named up to 1.5 million rows too many.
- Lists are grouped in epochs by their count of entries, not by drain. Any scan forces a drain, so a program that scans every second would have made 86,400 places to look in for one day.
- The index is only a hint. Each row that it names is read as a scan reads it, and a time that it can't vouch for falls back to the pass. So it can be cut off at 48 epochs, and data of disk format 2 needs no conversion.
  A bucket that arrives by snapshot is indexed like any write.
- **It names rows, not keys.** With 300 rows of 10,000 small columns and 1% of the keys changed, every row is passed over: 3.1 to 4.7 s of the nodes' CPU against 6.3 to 9.6 s for an export, on a shared machine. Whole keys would fix that at the cost above.

What went wrong: a test of space after a mass deletion never ended, since 2 MB of obsolete index waited for a compaction of the state's family that an idle node never starts. It is now compacted with the rest.

## Following

The first version drained the stage for every round, as a scan does, and asked 256 times a round, 16 at a time.

- A follower's keys now come from the stages themselves, by a binary search on the stamp and a walk over an array of longs. A drained stage keeps its records until it is needed again, so a follower that keeps up never meets the index or a wide row.
- A client asks once for each bucket, and for up to 256 at a time while the answers are small.
- A read of changes uses a lease that is there, and neither takes nor prolongs one. Otherwise one follower would have put every idle bucket's heartbeat back to ten a second. It pays a confirmation round instead.
- The last five seconds are read beside transactions, not in the bulk queue. They are as many as the writes, and a reader that was held to a share of the time could fall behind for good.

## A timestamp does not say whose it is

At first a reader saved only a timestamp. A review restored a backup while the old cluster went on, and moved a reader over with its last timestamp. That was above the
restore's, so it was told "0 changed" and kept a wrong copy. Nodes that a recovery has given up can do the same. A reader now saves a cursor, which also names the generation, as a
chain of backups does. To mark the generation in a timestamp's low bits would have kept the plain number, but times of day and 0.2.0's timestamps have any bits there.

## Measured

The main figures are [below](#what-it-costs-at-050). These are from a machine that others were using too.

- After a full compaction, 34,812 changes cost the nodes 1.4 to 2.5 s of CPU, against 0.1 to 0.2 s before it and 11 to 15 s for a scan. So each changed row then costs 40 to 70 µs, which is a seek into a block that is not cached.
  The time meets its tenth because changes are read on all nodes at once, and a scan mostly one page at a time. The CPU is at a tenth to a sixth.
- With values of 80 bytes, one to a row, 30,000 changes took 1.3 to 1.5 s of the nodes' CPU, and the export of 6 million keys 9.5 to 11.9 s. Nearly every block has a changed key then, whatever finds them.
- The index, when nobody reads it: `RowsBenchmark 16 512 3` with and without it, side by side, in three runs of two periods each. It added 0.8, −0.3, 10.0, 6.5, −2.4 and 0.2 µs to a commit, of which the nodes spend about 270 in all.
  The mean is 1%, but the spread is wider than the 2% that it may cost.
- On 1,024 buckets, with 3,000 transactions a second and three times as many threads running as there are cores, the follower's lag was 172 ms at p50 and 433 ms at p99.
- A follower ran through a kill and a pause that together cost the quorum, and through a deletion by prefix. Its 636 rounds added up to the export of 25,877 keys.

## Checks

In half of the seeds a client keeps a copy by changes alone, and the history checker takes the copy for a scan. I expected that to cover holds too, but in 400 seeds only 2 of 1,740 rounds began below the safe point. So holds have scripted tests.
So has the horizon, whose planted bug survived 700 seeds: a restored key looks like any change, and beside a recovery the client's own refusal comes first.

## What it costs, at 0.5.0

The index reaches back at least 9 to 36 million changed rows, for a stage of 48 to 192 MiB, and takes at most seven stages of disk. Further back, the node passes over all its keys.
Reads of more than the last few seconds share `bulk-percent` with scans and backups.

| on one machine of 32 cores | measured | how |
|---|---|---|
| The command, with 1.1% of 27 million keys (9.4 GiB) changed | 1.8 to 1.9 s. A sixteenth of the export takes 5.5 s. | Four nodes and one replica, otherwise idle. Three runs, each with over a second for the command's start. |
| The Java call, with 1% of 3.5 million keys (2 GiB) changed | 0.04 to 0.35 s, against 10.0 s for a scan | `bin/lab changes --pages 700000 --memory 2GiB`, beside other work |
| The same, once every table has been compacted | 0.50 to 0.62 s, against 9.8 s | The same run |
| A follower's lag, beside 12,000 `crawl` transactions a second | p50 95 ms, p99 164 ms, longest 206 ms | `bin/lab follow --pages 100000 --peak 24000 --seconds 30`: one run with three nodes on 10 cores, beside other work |
| A follower of 2,048 idle buckets | 0.04 cores. Three nodes use 0.34 to 0.47 cores with it, and 0.16 to 0.34 without. | Samples of 10 s, beside other work |
