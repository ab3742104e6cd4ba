# Clean-up beside a bucket that has no quorum

This supersedes the last section of [recovery.md](recovery.md), and the sentence of [safe-point.md](safe-point.md) that calls stopping the
only safe choice.

## The problem

The safe point waited for every bucket, so one lost bucket filled every disk. It had reason to. The lost bucket may hold locks that nobody
alive knows of, whose commit records may be anywhere. And the other buckets hold locks whose primaries are in it.

## What was built

The control group *excuses* a bucket that holds a round up and has had no leader for 30 to 60 s. The safe point then waits neither for it nor
for locks whose primaries are in it. What those locks may ask about is kept as a *commit marker*: key, start and commit, without the
value. The markers go after the first round that excuses nobody.

| which commits get one | why |
|---|---|
| All that a node holds from the old safe point on, by one pass over its keys before it removes anything more | Nobody knows which of them touched the bucket. |
| Later ones, unless the client shows that none of its locks is in an excused bucket | Silent is not stopped: replicas that only clients reach go on taking locks. |
| Secondaries whose primary is in an excused bucket | They are a recovery's proof. |
| Recent versions that come in a snapshot | The sender may not have made its pass. |

The second row is what the earlier designs lacked. They bounded the markers by a horizon that a bucket must be granted before it takes later
locks, which would make writes depend on the control group or the oracle's state. But the client sees every lock. Each prewrite's answer
carries the version of the excusal that its leader knows, or 0 if it is itself excused, and the commit carries the lowest. A leader that is cut
off knows an old one, and so gives itself away. While nothing is excused all these fields are 0, and take no bytes. A client of 0.2.0
sends 0, which is safe, and costs a marker for each commit.

| option | why not |
|---|---|
| Keep recent outcomes in each bucket's state, always | Every commit and checkpoint would pay for a rare event, and a hold would make the list as long as the hold. |
| Have each leader log its markers | The lost bucket's own replicas need them too, and have no leader. So markers are a node's own, and replicas may differ in them. |
| Two floors in RocksDB | It has one. |
| Refuse snapshots from a node that has not made its pass | Repair would stop for the length of a pass, just when a majority was lost. |

These were ruled out by reading.

## Traps

- **No record no longer means "too old", but only for a lock's holder.** A commit that needed no marker is forgotten as before, so a client's
  `outcome` still gets "too old". A node that holds a lock says so, and hears "rolled back". That answer leaves no rollback marker: the
  question may be late, and a marker would then tell the client that its commit had failed. The bucket's fence stands in for the marker.
- **A rebuilt bucket's locks don't count as held.** Its survivor may have missed their end, long before.
- **A snapshot raises its receiver's safe point** before that node may know what was excused. Removal now follows the table alone.
- **A bucket is recalled only as a round opens.** Otherwise a report that left out a lock would count in a round that should not.

## What it costs

The pass reads a node's keys and small values, not its large values, and is made again after a restart or when another bucket is excused. Clean-up
on that node waits for it, as it used to wait for the bucket. It is given up when the excusal ends. It has not been timed on a large node. More
than 1,024 buckets are not excused, since every change of the table lists them.

## Measured

Five local nodes and 20 buckets, with the default retention. A client offered 400 transactions a second, each of which overwrote a pair of keys with
2 KiB of random bytes, and gave up each pair that once failed. After a minute two nodes were killed. These are the MiB of rows, without the log,
on the largest of the other three folders. One run of each, side by side on a very busy machine.

| minutes after the kill | 0 | 1 | 2 | 3 | 4 | 6 | 8 | 10 | 11 | commits |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 26 | 75 | 157 | 240 | 324 | 490 | 657 | 825 | 909 | 227,821 |
| with excusals | 46 | 149 | 255 | 232 | 252 | 221 | 228 | 240 | 211 | 276,758 |

The two nodes were then started again. In both runs no pair was torn, none lacked its acknowledged value, and `verify` found nothing.
In both, over nine tenths of the pairs were given up, far more than the lost buckets explain. We put that down to the machine: a run of two minutes with the
new build alone gave up two fifths, all but one for a bucket with no leader.

`CleanUpFaultsTest` catches twelve planted bugs, one for each rule. Seeds reach excusals too, since their `repair-millis` is short.

## The rules in detail, at 0.5.0

The fence passes an ended hold only on an offer made after that end, so that it counts the snapshots which were opened under the hold.

A bucket that has had no leader for 30 to 70 s, or that waits for a full replica, is *excused*: the safe point waits neither for it nor for locks whose primaries are in it.
Its locks may yet ask about commits, so each node first leaves a *commit marker* for each recent version. A later commit gets one only if it may have a lock in an excused bucket.
The markers go when all buckets are back. With over 1,024 such buckets, clean-up waits.
