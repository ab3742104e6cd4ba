# Sweeps: one job for deletion, rewind, expiry and backfill

## The problem

A pilot of the web indexer could not erase a site, age out pages, undo a bad release, or show a new observer the pages that were there. Each is
"go through the keys that match, and do one thing to each". From one client, that would pull 40 TB through one machine, and die with it.

## Where the work runs

| option | verdict |
|---|---|
| Range deletions, or a compaction filter for expiry | Fast, but conflicts, observers and `changes` would see nothing, and a snapshot would change under its reader. |
| A carrier that hands errands to the nodes, as in a restore | That runs on threads outside the simulator, which has to imitate it. One node would poll 600. |
| Each node takes the buckets that it leads, with the engine that it already runs for thin clients | Chosen. Reads and locks are local calls, and the simulator runs the real code. |

So a sweep uses the job's record, rounds and orders, but has no carrier, though the carrier was meant for it.

An expiry rule is a job that never ends, and rests between its passes. That needed no table of rules, and dropping a rule is stopping a job.

## Progress

| option | verdict |
|---|---|
| A cursor in each bucket's state | Exact, but it costs log entries and a new part of every split and snapshot. |
| The set of finished ranges in the job's record | 600 nodes leave about 80,000 gaps halfway through 160,000 buckets. That is over a megabyte in every entry of the control group's log. |
| One position, below which all is done | Chosen. All nodes go in the order of positions, so it trails only the slowest. |

A node remembers the parts that it has done beyond the position, and reports each once. If the position stands at one of them, it repeats them all.
The control group moves on only by a part that begins exactly at the position. So the parts that it takes divide the hash space, and a dry run's count has
each key once, whoever did what twice. A real run is counted by the nodes' own totals, since a part that is done again finds its keys gone.

The price is that a crash or a new leader repeats buckets beyond the position. A bucket without a quorum holds the position back.
[Tallies](bugs/sweep-count-after-crash.md) have since made the count exact, and [laps](bugs/lost-bucket-stops-expiry.md) keep a rule going meanwhile.

## Keys that are written meanwhile

One rule serves all four: a sweep acts only on keys whose last version is below its timestamp. That also makes every step safe to repeat, since the sweep's own
writes are above it. A step reads its page at its transaction's start, so a write that comes after the look is a conflict.

A rewind that took later writes too would never end beside a writer, and would undo what observers derive from the rewind itself.

A wide scan at a new timestamp has the rows' stage drained first. So a node takes 256 starts at once, and uses them for up to a second. That was reasoned from the code, and not timed by itself.

## Late work

After `expire drop` has returned, a node that was paused must not go on deleting.

| option | verdict |
|---|---|
| Prewrites name the round, and buckets check their tables | The node that sweeps is the bucket's leader, so both have the same old table. |
| Wait until every node has acknowledged the stop | A silent node would hold it up for ever. |
| A lease in timestamps, which no commit of the sweep may exceed | Chosen. The control group renews it each second, 4 s ahead. A stop ends the renewals, and waits until the oracle is past it. No clock decides. |

It bounds the commit timestamp and not the start, since a transaction may hold its locks for as long as it likes. A sweep that is done need not wait: late work finds no key left.

## Expiry and clocks

The oracle follows its leader's clock forward and never comes back. Reckoned by timestamps alone, one clock that is a year ahead for a moment would expire every key.
The oracle's own record of such jumps reaches back only to the safe point. So nodes report their time of day, and the present is the latest that most of them have reached.
After such a jump, new keys expire late, which is the safe side.

That left out a clock that is behind, which a review found. An oracle whose leader was an hour slow stamped new keys as an hour old, and once the clock was corrected, a rule of
20 s deleted keys that had been written a second before. The oracle now also follows the middle clock of those in its node's beats. To follow the fastest would have let any one node move the timestamps.

The manual first told users to keep their prefixes clear of a combiner's queues. But `--row-prefix com`, for reversed host names, matches `combiner:`, and silently dropped queued additions. Sweeps now leave those rows unless the prefix names them.

Rules are left out of backups. A restored rule would delete from a copy that may have been restored to get expired keys back.

## Yielding

`BulkQueue` paces only the reading of a page, and a sweep's cost is in its commits. To hold the queue's one slot through a commit would let a sweep that waits for a lock
stall a backup. So the queue's rule became `TimeShare`, and each sweep has a share of its own, by the same signal and setting. Its own prewrites are taken out of
that signal, or it would yield to itself. While it yields, a transaction has 64 keys in place of 1,024, and it waits out the node's start delay.

## Reading a rewind's old values

At first the sweep read them by gets, four at a time, since a value may have 8 MiB and nothing tells beforehand. On a shared machine a million keys took 31 and 42 s, against 9 and 11 s to delete
them. Now the bucket reads them with the page of changes, on the same worker, and ends the page by their bytes. That is less code too. A rewind now takes twice as long as a deletion.

## Speed

[sweeps.sh](sweeps.sh) has the method: three nodes with three replicas on 12 cores of one quiet machine, values of 200 bytes, beside a `crawl` of 200,000 pages. Three runs, each on a new cluster.
Times are the whole command's, with its start.

| seconds | 1,000 keys | 1,000,000 keys |
|---|---|---|
| `delete --dry-run` | 2.5, 1.9, 2.2 | 3.2, 2.6, 3.3 |
| `delete` | 2.2, 1.9, 1.8 | 7.9, 6.9, 7.9 |
| `rewind` | 1.8, 1.4, 1.3 | 16.4, 14.1, 15.5 |
| `observers backfill` | 2.1, 2.1, 1.8 | 12.1, 11.0, 9.8 |
| `expire set`, until the rule is seen waiting | 2.4, 2.1, 3.1 | 38.2, 16.1, 12.0 |

The last row is only an upper bound. A rule of 1 s rests for under a second between its passes, and the command that polls can miss that. I take the 38 s for such misses, but did not trace it.

| `crawl` at 10,000 a second for 10 s, p99 in ms | machine | before | during | after |
|---|---|--:|--:|--:|
| A rule that matches nothing, and passes over all keys without end | quiet | 13.1 | 15.7 | 17.5 |
| The same | quiet | 13.1 | 18.7 | 14.1 |
| The same | shared | 40.4 | 43.8 | 45.3 |
| A deletion of other rows | shared | 46.6 | 27.4 | 25.2 |
| A rewind of other rows | shared | 25.2 | 30.6 | |

The target was 1.5 times, and the worst is 1.43. The quiet runs reached their time limit before the deletion, and the first before the rule too. So sweeps that write have only one run each, on a machine whose
noise is as large as the effect. Beside `crawl` they did about 6,000 keys a second on the three nodes together, a twentieth of a deletion's rate alone.

Nothing was measured on separate machines, on data beyond memory, or with a sweep of the very keys that `crawl` writes. A node takes one transaction at a time for each sweep, so more would be faster on an idle cluster.

## What the checks found

Three seeds in ten of those without a restore run up to three sweeps beside a writer, and judge every version that reaches a disk. The first 1,000 found no wrong write.

| planted bug | caught by |
|---|---|
| `sweep-takes-new-keys`, `sweep-looks-before-its-start`, `sweep-skips-a-part` | one of the first 20 seeds |
| `sweep-stops-within-lease`, `rewind-keeps-no-history` | `SweepFaultsTest`; not within 600 seeds or 200 s |
| `sweep-commits-beyond-lease`, `expiry-trusts-one-clock` | `SweepFaultsTest`; seeds were not tried |

On real processes, a deletion of 600,000 keys went on through a kill of its command and of one node of three. It left no key, and counted 598,976: the dead node's last transaction was never reported.
A rewind that was stopped and run again gave the first export back, line for line. The stopped one had counted 1,193 keys too few, since nodes stopped reporting when they heard of the stop. Now they go on until the end.
