# Recovery from a lost majority: details

Passages that [the manual's page](../../docs/recovery.md) leaves out or says more briefly, as of `30fd3a53`.

```sh
lhstore recover                            # changes nothing; says which nodes seem lost; exit 1 if a group is
lhstore recover --lost 2,5                 # changes nothing; shows what giving up their disks would cost
lhstore recover --lost 2,5 --accept-loss   # needs the admin certificate
lhstore recover --lost 2,5,6 --accept-loss --backup s3://backups/monday   # if some bucket has no survivor
lhstore recover --history                  # changes nothing; the report of every recovery so far
```

`--lost` names the nodes whose disks are gone for good, whether they are down or came back empty. **Make sure that those which are down are off,** and not just cut off from you.
If both sides of a partition are recovered, they stay two clusters, and you must stop one. Run only one `recover` at a time.

If a node that is needed, and that you did not name, does not answer, the command changes nothing and exits 3. A lost control group or oracle needs every other node.

```
GROUP     HASH RANGE                         DOWN  EMPTIED  SURVIVOR  IN DOUBT
bucket 1  8000000000000000-bfffffffffffffff  2     5        node 3    writes since 2027-01-06T13:42:07.155Z
```

| column | means |
|---|---|
| hash range | The bucket's rows, by their hash with its bits reversed. `lhstore locate ROW` gives a row's bucket. |
| down, emptied | Its nodes that are given up, and those that came back with an empty disk, which stay in the cluster. |
| survivor | The node with the most of the bucket's history. The bucket is rebuilt from that copy. |
| in doubt | Writes from this time on may be lost without being listed. The survivor usually has them, but nobody is left to confirm that. The time is by the slowest clock among the bucket's leader and the nodes that it heard, so one right clock is enough. |

## What `--accept-loss` does

The cluster records the plan and carries it out, even if the command stops or nodes restart. `status` shows the stage. Run the command again to wait for it, to supply a backup, or to
see the report. If more is lost meanwhile, run it with the longer list.

1. **The named nodes that are down are removed.** If one ever returns, it exits with its folder untouched. Add others if too few are left, with a `--join` that names a remaining member.
   A new node that nobody answers exits with 1 after 5 minutes.
2. **The control group and the oracle are rebuilt,** if they are lost. Neither needs a survivor. If the node that rebuilt the control group restarts, it [needs `node trust`](../../docs/operations.md#when-buckets-wait).
3. **Every open transaction is ended,** since it may have lost a lock. `transact` runs it again, but a commit in flight can end as [unknown](../../docs/client.md#unknown-outcomes).
   This step waits for any other bucket that has no leader, so follow the advice of `status`.
4. **Each lost bucket is rebuilt from its survivor.** It serves within seconds, on that one replica, and repair then adds the others.
5. **Transactions whose primary is in a rebuilt bucket are settled,** as the table below shows. Their keys stay locked while every bucket is searched for proof of their commit.
6. **A bucket with no survivor [awaits its data](../../docs/restore.md#buckets-that-have-lost-their-data).** So does one whose survivor missed part of a restore. The command exits 1 until you give `--backup` or `--open-empty`.

| it lists a transaction as | when | and then |
|---|---|---|
| completed | Some key shows its commit, and the survivor has its primary's lock. | All its locks are committed. |
| torn | Some key shows its commit, but its write of the primary key is lost. | Its other locks are committed. Repair that key from your own records. |
| rolled back | No key shows a commit. | All its locks are rolled back. It may have been acknowledged, so check it against your own records. |

The report names each by its start, its primary and up to 16 of its locked keys. The cluster keeps every report for good.

The last commits before the loss can be listed as rolled back even if the survivor has them. It never heard them confirmed, and a later leader may have undone them.

## What can be lost

You can lose the listed transactions, and a rebuilt bucket's writes from the period in doubt, or since the backup. A transaction that wrote there in that period, and had finished
everywhere else, is not listed, and its other writes stay.

Pending [notifications](../../docs/observers.md) are lost with their keys' writes. A refill brings back the backup's, so one that was handled since may run again. A [backfill](../../docs/sweeps.md) notifies an observer of all keys again.

A rebuilt bucket answers "too old" to snapshots from before the recovery, even held ones. So does a bucket that had a lock of a listed transaction. New holds of such snapshots are refused, unless they keep only deletions.
For an older transaction whose primary is in a rebuilt bucket, `outcome` says "committed" or "too old". It never says "not committed", since the rollback may be the recovery's own.

### Sweeps

Keys stay gone if a finished [`delete`](../../docs/sweeps.md) or a whole pass of an expiry rule took them. A rebuilt bucket hides them, and the cluster deletes them again by a sweep that can't be stopped.
A refill leaves them out. A sweep that still runs starts over, and treats refilled keys as it would have before the loss.

That covers the last 1,024 jobs, from feature level 4, but not a deletion:

- that was stopped, or that a rewind or a whole restore may have undone;
- whose end no remaining node had heard of. A `delete` is done only once every node that is up has.

Those, and the writes of other sweeps, can be lost like any others. Of the last few sweeps that had ended, the report names those to run again.
A `rewind` can't be run again, since its history is gone: write its keys in the lost ranges yourself.

### If the control group was lost

| what | after the recovery | you |
|---|---|---|
| Sweeps and expiry rules | They are stopped, and the report prints their commands. A deletion that a recovery repeats goes on. | Run those that are still wanted. |
| Observers | They are the newest that any table or bucket has. | Define a missing one again, and backfill it. |
| Drains and maintenance | They are as the table has them. | Check `status`. |

## Keys that only a damaged disk has

A node whose log is beyond repair moves its data to `damaged` in its folder, and counts as emptied. A recovery does not use that data, and the node then keeps it until you delete it.
If a bucket has no survivor and no backup, open it empty, and fill it on that node's machine before your programs write there again:

```sh
lhstore node rescue /data/damaged --range 8000000000000000-bfffffffffffffff > keys.jsonl
lhstore import keys.jsonl
```

It gives each key's newest value that had reached the disk's tables, and names what it can't read. That can lack about the last minute's commits, and parts of transactions from that time.
An import writes over newer values, so for a bucket that had a survivor, compare the keys instead.
