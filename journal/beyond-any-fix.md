# What no fix can do

This is a model's reasoning, not a run. Most arguments have one form: two histories leave the same state on all that is left, and need different answers. Any code is then wrong in one of them.

## After a lost majority

### Half a transaction

One replica of a bucket is down. In the first history a transaction writes a key there and a key elsewhere. In the second it writes only the other key. Then the bucket's two current disks are lost.
Both leave one version, with its start and its commit. To undo it loses a whole, acknowledged commit in the second history. To keep it tears the first. The lost value is nowhere.

From 0.7.0 on, each version names its transaction's other rows, which tells the two apart. That can't complete the transaction, nor undo it once others have read it. So what is left is [refused](keys-in-doubt.md).

### A value that was read, and is rolled back

The survivor has a lock, and missed its end. Either the lost replicas committed it and a reader saw the value, or they rolled it back and its owner ran it again. To complete it does the second one's work twice.
So its keys are refused until an operator decides, unless [some key shows the commit](bugs/recovery-rolls-back-last-commit.md).

### A listed transaction that ended long ago

A stale survivor has a lock, and its primary's records have been cleaned up. Either it was rolled back, or it committed and its keys were overwritten. In the second history the survivor lacks an acknowledged write, so it must be listed in both.
Only outcomes that are kept for ever would tell. The key is refused, and `lhstore doubts keep` gives it back as it should be.

### Runs that are repeated or lost

A backup has a notification. Either its run committed before the bucket was lost, or it did not, and only that bucket knew. Even a record elsewhere would not settle it:
a run that wrote in the lost bucket must be repeated, and one that wrote elsewhere must not. A notification from after the backup is lost with its write. So the operator chooses, and until then it is [parked](parked-notifications.md).

### Orders that only the lost disks knew

A node is down while an observer is defined, and is then the only one left. Its disk is the same as if no order had been given. A recovery takes the newest table and the newest observers that any node has, and says since when orders may be undone.
Only to refuse orders while any node is down would prevent that. An order that a surviving node could have heard of is [kept](orders-that-outlive-the-control-group.md).

### Two sides of a partition

To a node, a peer that is cut off and one that is destroyed look the same. A recovery must work in the second case, so it works in the first, on both sides. Nodes that were given up, and that have majorities of their own, serve until their first contact.
They could be stopped only by a lease from the others, and then every minority's failure would stop the cluster. The same holds for a promoted standby and a source that it can't reach.

## Tables that are damaged beyond their parities

Each replica has lost a block of the same stretch. In the first history the blocks had different keys, and the replicas' union is whole. In the second, a later write of one key was in all those blocks, and the union has an old value.
Nothing says what a lost block had, so the stretch is refused in both. A replica that needs a snapshot is no help for the same reason: the lost block may have had a write that it missed.
A list of each block's keys would tell, but that is one more parity, and some damage exceeds any. [The present one](mending.md#tables-repair-themselves) takes four lost pages in one table of each replica. `LostRowsTest` checks that the first case is refused, and has the second as an expected failure.

### A second opinion

A model that had not written these arguments tried to refute each. That too is reasoning, but for the fixes, which have tests.

| argument | verdict |
|---|---|
| Half a transaction | It holds. A sound bucket's log names a lock's primary for a while, which could mark some commits as torn, but has no lost value. Only going back in all buckets makes it whole. A [standby now does so](bugs/recovered-standby-has-parts-of-transactions.md), since it has acknowledged nothing. |
| A value that was read | It holds, even if the survivor's log has the commit: [a later leader may have overruled that](bugs/recovery-rolls-back-last-commit.md). |
| A listed transaction | Too wide. If the primary's value is older than the lock, the second history is ruled out. [That is fixed](bugs/recovery-lists-old-rollback.md). It holds if the primary is absent, or was written since. |
| Runs | It holds. A backfill after every recovery would replace lost runs with repeated ones, and would not bring back a lost trigger. |
| Orders | It holds for a node that was down, as in the tester's script. It does not for an order in the unconfirmed end of a surviving control replica's log, which a recovery ignored. [That is now named](bugs/recovery-drops-observer.md), though not known to be acknowledged. |
| Two sides | It holds. A lease from the control group would not help, since the given-up side may have that group's majority. |

Two such arguments elsewhere were also too wide: those on [fast clocks](bugs/doubt-starts-late-if-all-clocks-are-ahead.md) and on [stopped deletions](bugs/stopped-deletion-keys-come-back.md).

## Others

| limit | why it stays |
|---|---|
| A promotion loses the source's last commits. | They never left the source. To keep them, every commit would wait for the standby, and stop with it. That is a replica, not a standby. |
| An order takes effect after its command has timed out or was killed. | Its sender can't tell a lost order from a lost answer, and [an entry in a log can't be taken back](bugs/order-shows-after-its-timeout.md). A late deletion [spares later writes](bugs/killed-delete-takes-later-writes.md). |
| A deleted value outlasts erasure without a leader, in `damaged/`, or beside unreadable sectors. | Whatever erases it destroys the [last copy](bugs/last-copy-outlives-erasure.md) of a confirmed value in a history that looks the same. So does [a write to such a sector](bugs/erasure-skips-unreadable-page.md). |
| A cancelled commit may have happened. | The same. `outcome` tells within the retention time, and a longer one takes more disk. |
| Behind a proxy that buffers, a slow link looks like a silent node. | In both cases the bytes are taken and no answer comes. Any timeout is too short for some link. How many copies are [sent meanwhile](bugs/resends-swamp-link.md) is a choice, and not forced. |
| The default isolation allows write skew. | That is what snapshot isolation means. Serializable transactions don't. |
| An idle client that knows only removed nodes can't find the cluster. | [No address that it has](bugs/idle-client-outlives-its-nodes.md) leads there. |
| A key that is named like a recipe's is spared, and an index without either number can pass for new. | Old clients write a recipe's keys as ordinary ones, and only a scan of everything finds an index's groups. See [the options](recipe-keys.md). |
| Swapped folders of 0.1.0 start. | With the same groups and no vote since a checkpoint, a folder does not show its owner. Nothing is deleted then. |
| A bucket that 0.2.0 refilled in part looks whole. | It is [stored just as a whole one](bugs/upgrade-forgets-unfinished-recovery.md) with fewer keys. |

## Open, but not beyond a fix

| bug | what a fix takes | expected to fail |
|---|---|---|
| Two backups claim one place on a server that ignores `If-None-Match` and lists late. | Ballots under names that rivals can read without a listing. If reads are late too, the rivals can't see each other at all, and nothing helps. | `S3FaultsTest.soItIsIfTheServerAlsoListsLate` |
