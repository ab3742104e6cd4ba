# The shelf: notifications beyond memory as rows

## The problem

Up to 0.3.0 a leader spilled notifications in pages, at its bucket's first position. A page stayed in the parent at a split, was dated by its oldest notice,
kept an entry in memory, and was written only when the leader got round to it. Model testers found ten bugs from those four facts: see
`bugs/restore-loses-notifications.md`, `bugs/observer-fan-out.md` and the files that name this one.

## What was built

A notification that does not fit its observer's share of a limit in the log becomes a row at its key's position, written as of its own commit timestamp, by every replica as it applies the commit.
The record that a run leaves for earlier snapshots is such a row too. Splits, moves and recoveries need to know nothing of them.

| question | answer | options that lost, all on paper |
|---|---|---|
| What leaves memory while a commit is applied? | Only the new notification. | Evicting older ones keeps hot keys collapsing. But the leader may have admitted a run's lock further on in the log, and the evicted notification would run twice. Eviction stays with the leader. |
| Where is the row? | At its key's position. | Pages sorted by position must be cut before each split, and each still takes memory. Handing pages to the child afterwards leaves a window for a recovery to lose them. |
| How does it come back? | The leader goes round the bucket in laps, and logs the keys that it found. | A worker's transaction needs new workers, and loses the age. |
| How are counts split? | In halves, until the leader has counted the rows. `backlog` and `status` wait for that. | A replica can't read rows while it applies. A histogram by position runs out after a few splits. Counting before a split would delay splits. |
| 64 rows for each key of a large commit? | They are made on the writing thread, a batch at a time, and count as unwritten bytes meanwhile. | One row for all observers must be rewritten as each takes its part. A committed lock can't be refused. |
| When was an observer dropped? | Each leader applies the drop, then stamps it with a fresh timestamp. `drop` returns after that. | A timestamp taken beforehand would delay the definitions that a rebuilt bucket or a restore needs at once. |
| A notice that a backup has twice? | A restore puts all on the shelf, with one timestamp and serial, so both are one row. | Sorting a part's notices in the loader takes memory without bound. |

## What it costs

- A lap or a survey reads all keys of the bucket, without their values. So does a backup, also an incremental one, of a bucket whose shelf is not empty. Not measured on large buckets.
- A key that changes again while it is on the shelf gets another row. They collapse when they come back together.
- An observer's share is the bucket's memory divided by the number of observers, whether or not the others use theirs.
- While an observer has rows on the shelf, its age is an upper bound, which is renewed at the end of each lap.

## What is left

- Pages that 0.3.0 spilled stay as they are until workers bring them back. Until then they have the old faults, but for those that a restore mends.
- A backup `--at` a snapshot in the middle of a backfill that has ended since lacks the rest of that backfill: the table does not record when a job ended.
- Buckets stamp a drop each by itself. A snapshot that is taken while `drop` is under way may have the observer with a part of its backlog, or with the notification of a run whose lock was still there.

## The rules in detail, at 0.5.0

**A large backlog goes to disk.** Each bucket has a part of `notification-bytes`, up to 4 MiB, and each observer an equal share of that. What does not fit goes to the bucket's *shelf*:
a row for each notification, beside its key, which splits, moves and recovers with it. While workers are present, the leader goes round the bucket's keys and brings the rows back. A key that changes
again meanwhile is pending twice, and counts twice in the backlog. After a split or a restore the leader counts the rows anew, and `backlog` and `status` wait for that, for up to half of the timeout.

If many keys fail, they make way for those on the shelf. They keep their age, and rest between the leader's rounds, but only those in memory count as `FAILING`. For the shelf, `AGE` may be too high by up to two rounds.

**Snapshots have notifications too.** `observers().pending(snapshot)` lists those that were pending at its timestamp, also for an observer that was dropped since. A snapshot from the middle of a `drop` has only a part of that backlog, even if the name is being defined again, so `pending` refuses it, and a backup leaves that observer out. A backup takes all others along.
It reads all keys of a bucket whose shelf is not empty, without their values.
