# A standby is a restore that goes on loading

## The problem

A mirror that was built on `changes` showed 4,556 half-applied transactions when its source died, and ran observers again for changes that they had handled. The supported way to survive a lost data centre was a restore of hours.

## How the keys get there

Only the last option was built.

| option | verdict |
|---|---|
| Learners in the other site | Both sites would have one layout and one control group. Logs are whole only bucket by bucket, so a promotion would be a recovery, with torn transactions. |
| A copier that commits ordinary transactions, and a rewind to promote | It needs nothing new in a bucket. But it pays for locks, a paused copier must be fenced, and only nodes' tables, which are hints, would refuse writes. |
| Nodes' processes send pages, as for a backup | A page can then come late or twice, which a restore survives only because all its keys have one timestamp. The rules would be in threads, outside the simulator. |
| Each bucket's leader fetches its own range | Chosen. A page and the progress that it makes are one log entry, and only the tenure that fetched it can log it. Splits, moves and restarts carry the progress, and nothing needs fencing: the old source can't feed a cluster that has stopped asking. |

The job is a [restore](restore-job.md) whose loading lasts until the promotion. So closing, the check for emptiness, the durable refusal of writes, opening and abandoning were all there. The progress is a field of the bucket's restore step,
which was already saved, split and reported.

## Whole snapshots

The control group picks a snapshot S of the source, and calls it whole once the buckets' reports cover all positions. All keys of that round commit at S − 1. With the source's own commits, a timestamp between two rounds would show
a key's last write and lack an earlier one. With one commit it shows the earlier round. The price is that expiry counts from the round.

Clients needed no change: a node answers their requests for timestamps with S. A node with an old table may still do so after the promotion, so each bucket raises its horizon as it opens, and such a transaction is too old, never stale.

If the source cleans up S before the round ends, the round is given up, and the next one covers it. Timestamps between the two would show half of S, so they are refused. The first copy has no deletions to go by, and starts over instead.

I expected an open snapshot to be enough for every later round. In seed 1000000000168 the standby had not caught up after three minutes, though it kept beginning new rounds. A round that follows one that was given up now has a hold, as the first has.

The lag reaches two rounds, and each waits for a report and a table, 200 ms apart. With 80 ms between the sites it was at most 2.11 s in the simulator, against a target of 2. The control group then asked the source for a timestamp, and
next for its observers. It now presumes that those are unchanged, and makes sure while the buckets copy. That gives 1.73 s.

## Notifications

Their changes can't be read from the rows, so each round lists all that are pending at S. They must last until a promotion.

| option | verdict |
|---|---|
| Write each as a deletion of its notice at S − 1, which clean-up removes | Used below feature level 6. It needs no read, but [stores the whole backlog in each round](bugs/backlog-fills-standby.md). |
| Compare with the last list in the leader's memory | A backlog has no bound. |
| Keep a row for each, and scan the bucket for those | One stuck notification would make each round read all data. |
| **Keep a row for each, and find those among the changes since the oldest** | Chosen, and the only other one built. All are written anew once as many other keys have changed, which keeps both the search and the extra writes in proportion. |

## Promotion

Each bucket overwrites what it has of later rounds with the values at S, and then makes the notifications pending. At first it opened only after that, which took as long as there was to take back.

| option | verdict |
|---|---|
| Write each key's old value above its new one while copying | It only moves the work to the end of the round, where a promotion can come too. |
| Hide the later versions | Every kind of read would have to know, and clean-up would drop the version that it falls back to. |
| **Open at once, and settle a call's own keys before it is served** | Chosen, and the only one built. Those are the same writes in another order, so nothing behind the bucket's door changes. The job lasts until all have settled, and so keeps S. |

The promotion's commit marks a key as done, a notice too. So a run may come before the bucket has reached its notification. A wide scan can't name its keys, and waits.
My first version lost all notifications: a listing sees only the shelf's rows of earlier serials, and it was the opening that had raised the serial. It also kept calls waiting while it searched for its next keys.
And it let a get pass once its key's page was applied, before the rows had it. The seeds now read every key during the promotion, and 1000000000054 showed that.

## A node that can't reach the source

It asks through another node, and tries its own link meanwhile. Handing its buckets over would have needed a new verdict of health, or the balancer would hand them back, and the same again for the control group.

## A recovery of the standby

A restore starts over when one of its buckets is rebuilt. Inherited as it was, that would have dropped the only copy left after the loss of the source. So until 0.7.0 a standby with a whole snapshot stopped instead.
That left it [torn](bugs/recovered-standby-has-parts-of-transactions.md) beside a source that had the truth.

Now it gives up the round that was under way, and begins another once the recovery has ended. A bucket always asked for the changes since its *own* last snapshot, so one that was set back needs nothing new, but for two things:

- It lacks the snapshots between. It logs that gap with the round's first page, refuses reads in it, and reports it, so a promotion in the middle still knows what it has.
- The source has dropped the deletions from before the snapshot that the standby acknowledged. So on "too old" it lists all the source's keys, and compares (`Comparison`). It writes only those with later commits, and deletes those that are gone.

| option | verdict |
|---|---|
| Empty the range, and copy it as the first time | The source may die meanwhile, and the older snapshot is then all that there is. |
| Take the whole standby back to the common snapshot, and go on from there | Readers would see snapshots go back, and beyond the retention time there is none. |
| Acknowledge the feed only as far as the slowest replica | One dead node of the standby would stop the source's erasure. |
| **Keep the rows, and compare** | Chosen, and the only one built. It reads the range once from the source. |

If the source is gone and no snapshot is common, something must be refused.

| refuse | verdict |
|---|---|
| The keys that the sound buckets have changed since the older snapshot | That is a list, and often a short one. But clean-up has removed their deletions, so "delete A, write B" would pass with both absent. And it gives up the newer data. |
| **Every key of the bucket that is behind** | Chosen. Nothing can say which of them changed, but all that is served is exactly the kept snapshot. It is one rule of the mechanism for doubtful keys. |

## Expiry rules

A promotion and a restore both dropped them, so data outlived its deadline. They now come along, in the one field of the restore job that both are. They are paused, since the source may have dropped a rule after it was last heard,
and a restore may be for the very keys that a rule took. A recovery of the control group, which stopped the rules for the first reason, pauses them too.

A paused rule is a stopped one that does not end. A new stage was weighed, but a dozen places ask whether a sweep is stopping, to know whether it may delete, and each would have had to learn of it.
Setting the rule again replaces it, as it always did, so `expire resume` needs no order of its own, and scripts that set their rules after a restore go on working. For their sake `status` warns, but stays healthy.

## Checks

Seeds from 1,000,000,000,000 on run two clusters with their own settings, faults and operators, and a link that is cut. Every scan of the standby, at offered and at earlier timestamps, is compared with the versions that reached the source's disks.
So are its keys after a promotion amid crashes. Its notifications are compared with what the source listed, and with the triggers that no run had seen.
Seed 1000000000107 showed a mistake in that check: a read that had waited for the promotion rightly saw the kept snapshot, and was compared with the unfinished one.

On real processes, the drill killed the source with 2,487 notifications pending, and the indexer carried on to 188,679 keys with no difference from the batch computation. Its pages had all been stored by then, so that no second crawl could hide a lost notification.
In another run the source was frozen under `crawl`, just after a node of the standby was killed. The promoted cluster's export had the same SHA-256 as the source's at that snapshot. So it had after a promotion in the middle of a catch-up. [The manual](../docs/standby.md#what-it-costs) has the times.

## Under load

The goals, at 70% of the source's peak with 80 ms between the sites: a lag under 2 s, under a tenth of the source's rate, and a promotion in under 10 s.
A script ran once on 32 virtual cores, and [the manual](../docs/performance.md#a-standby) has its figures. `git show c30eb61f:journal/known-issues-memory-standby.patch` has the script and its table. A proxy adds the delay, since the kernel had no netem.

| goal | result |
|---|---|
| Lag | Missed. The source itself could not carry the rate. Under the closed loop, at 6,007 a second, the lag had a p50 of 1.55 s and was at most 2.13. |
| Cost | Not shown to be met. At the peak a commit cost the source 271 µs alone, 673 with the standby, 399 with the backup, and 684 alone again. In the open loops it cost 335, 509, 425 and 594. |
| Promotion | Met once, on a crawl of 200,000 pages. |

No answer was wrong. Three rounds were planned, but the run's limit of 450 s came while the second standby was being filled.
The virtual cores waited 300 s for their host, and ran for 2,504. That may explain why the peak alone halved, and so may clean-up and compactions, or something that the standby or the backup left behind. It was not traced.
A warm-up of 5 s is short for 2,000 new clients, which may inflate the open loops' p99. A better run needs a new source for each turn, turns of minutes, and a second disk.

## What is left

- The lag at 70% of a source's peak, and what the source loses, are not measured. Nor is anything with more than a few hundred buckets. Each round costs every bucket a request, a log entry and a report, changed or not.
- Each round copies an observer's whole backlog.
- Since 0.6.0, [timestamps between two rounds are refused](bugs/standby-snapshot-lacks-commit.md), and [a promotion finishes backfills](bugs/promotion-drops-backfill.md).
- Notifications in format 3's pages are refused. That path has no test.
- Nobody but its author has reviewed it.

## What it costs, at 0.5.0

Little memory adds to the lag: a node of 512 MiB copies for 2 buckets at a time, and one with the full default of `backlog-bytes` for 30.

| | measured | how |
|---|---|---|
| The lag beside 600 `crawl` transactions a second | p50 0.8 s, longest 1.1 s | 100 samples of the metric in one run. Two clusters of three nodes and the load shared three busy cores, with no delay between the sites. |
| The lag with a round trip of 80 ms between the sites, and an observer | longest 1.7 s | `StandbyFaultsTest`, in simulated time, with a light load |
| `standby promote` with the source gone, the command's start included | 2.0 s and 2.8 s | One run each, on the same cores, with under 100 MiB of data |
| The same in the middle of catching up on 120,000 new pages of `crawl` | 7.8 s, and about 80 s more of taking back | One run, with all nodes on two overloaded cores |
