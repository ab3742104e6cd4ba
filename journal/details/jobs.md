# Inside observers and jobs: details

Passages that [the manual's page](../../docs/internals/jobs.md) leaves out or says more briefly, as of `30fd3a53`.

## Observers

**Notifications come from the log.** Each bucket logs the definitions. Each has the version at which it was made, so a bucket that
hears of a drop and a redefinition at once applies both. When a replica applies the commit of a lock on an observed column, it adds the key to
the bucket's pending set in the same step. A trigger is a lock on an internal key of its own, in the same bucket. Internal keys are in the reserved row `\xFFlhnote\xFF`, which no scan shows.

**A run deletes its notice**, an internal key that stands for the observer and the key. So two runs conflict as any two writers do, and the leader refuses that lock
if no change is left for the run to handle. When the deletion commits, the notification is cleared, unless the key changed after the run's start.

**Leaders hand out the work.** A worker leaves one request waiting at each of its nodes, and gets an answer as soon as there is work, or after 2 s. It waits at 8 nodes, or at more if there are too few
workers for each node to have three. Workers learn their share from the control group, and keep it while that is down. If a worker can't reach one of its nodes, another passes its requests on.

**A large backlog goes to disk.** Each bucket has a part of [`notification-bytes`](../../docs/settings.md#memory-disk-and-overload), up to 4 MiB, and each observer an equal share of that. What does not fit goes to the bucket's *shelf*:
a row for each notification, beside its key, which splits, moves and recovers with it. While workers are present, the leader goes round the bucket's keys and brings the rows back. A key that changes
again meanwhile is pending twice, and counts twice in the backlog. After a split or a restore the leader counts the rows anew, and `backlog` and `status` wait for that, for up to half of the timeout.

If many keys fail, they make way for those on the shelf. They keep their age, and rest between the leader's rounds, but only those in memory count as `FAILING`. For the shelf, `AGE` may be too high by up to two rounds.

**Snapshots have notifications too.** `observers().pending(snapshot)` lists those that were pending at its timestamp, also for an observer that was dropped since. A snapshot from the middle of a `drop` has only a part of that backlog, even if the name is being defined again, so `pending` refuses it, and a backup leaves that observer out. A backup takes all others along.
It reads all keys of a bucket whose shelf is not empty, without their values.

Folders of format 3 or older may have a backlog in pages at its bucket's first position. Those stay there until workers have brought them back, can be for keys of other buckets, and are lost if that bucket is.

## Orders

An *order* is an operator's request to the control group. It takes effect at most once, and never after a later one about the same hold, observer, node, expiry rule or parameters.

For that it carries a *stamp*: a random id, a table version that the control group's leader has confirmed, and its sender's deadline by that leader's monotonic clock. The control group logs a *receipt* with the change,
and answers once that is durable. A copy with a known id gets the same answer. One that is overtaken or past its deadline does nothing. [Why](../orders.md).

A node's own table is a hint, of any age. What must be right is read from the control group's leader. Commands that must work without a quorum take the newest table of all nodes.

## Restores

| phase | |
|---|---|
| Closing | Each bucket stops serving, lets the commits that are under way end, and makes sure that it has no key. If one has, all serve again, and nothing is restored. |
| Loading | The nodes check every file, and then send pages of keys to the buckets' leaders. The files of a [chain](../../docs/backup.md#incremental-backups) are merged on the way, so each key is loaded once. A page is one log entry, with no lock and no check for each key. |
| Opening | Each bucket serves again. From here on the restore can't be abandoned. |
| Undoing | After `--abandon`, each bucket drops what it was sent and serves again. The observers that the restore defined are dropped. |

Each bucket's leader logs its step (closed, opened or released) as the last entry of its tenure, and reports it. The job goes on when the reports cover its hash ranges.
The keys' one timestamp is taken once all buckets are closed and all earlier leases are over. It becomes each bucket's *horizon*, below which it answers "too old".

## Sweeps

- **Counting.** Each transaction's primary is a *tally* of its keys. From those and a backfill's triggers, each bucket keeps a *ledger* of the sweep's count and progress, which a stop reads once the lease is over.
  A backfill's trigger conflicts with a write of its key, as a deletion does, so no late step adds to a final count.
- **Ending.** A deletion is done only once the nodes' tables show that it was whole, so that a rebuilt control group can repeat it. That repeat can't be stopped, since its keys are hidden already and would stay on the disks.
- **Clocks.** The oracle also goes by the clocks of the nodes that share a group with it, so one slow clock does not make new keys look old to expiry.

## Recovery

A recovery starts a new [generation](../../docs/internals/architecture.md#identity), which shuts out the nodes that it gave up. A lost control group is rebuilt from the newest table that any node has.
A lost oracle continues 10 s above every node's clock, and above all that any has stored, held, leased or answered.
Besides the lost buckets, it rebuilds any bucket that needs a node which missed its split from a lost one.

A rebuilt group's log indexes and terms jump to the next multiple of 2^40. A replica of the old history is therefore behind every new one,
whatever it had. It wins no vote, and is replaced by a snapshot or deleted. A bucket that only the old history split off is not in the table.
It goes by the bucket that has its range there, and is deleted too.
