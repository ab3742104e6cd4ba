# Deleted keys stay gone, and a stop counts exactly

Three known issues let deleted keys come back, and one gave a short count. Each had a test that was expected to fail. A model made the changes and the runs.
Only the chosen designs were built. The others lost by reasoning.

## An end that outlasts the control group

A rebuilt control group has only the nodes' tables. If those show a deletion as running, it may have been stopped, so to repeat it could delete keys that the stop had spared.
The leader used to hold back all answers about jobs until the nodes had heard of the end, but for 2 s at most.

Now a deletion that is whole gets its `ended` timestamp, and goes on *running* until all live nodes have that table. A recovery treats it as done, since a stop could spare nothing.
Only that job waits, so the wait needs no bound, and `DeletionEnds` is gone.

Nodes that are cut off stop counting as live after a while, which would be the same hole with a larger constant. So the live nodes must also hold most of the replicas.
They do whenever every bucket has a quorum.

| option | why it lost |
|---|---|
| Hold the answers without a bound | One deaf node would stop all orders about jobs. |
| Show the job as running in answers only | A new leader would show a finished deletion as running again, and a new `delete` would join it. |
| Wait for most of the members | Dead nodes that hold nothing would stop every deletion. |
| A new stage | A leader of 0.4.0 would misread it. It reads this state as a pass that has yet to finish. |

An earlier entry feared that a new `delete` would join one that has ended. It joins one whose end nobody has been told of, which is the same as joining one that runs.

## A refill keeps the order of commits that sweeps go by

All refilled keys had one commit, so a deletion that ran from the backup to the refill could take all of them or none. An expiry rule saw them all as new, for its whole time.

The refill's plan now has *cuts*: the timestamps by which the running sweeps tell old keys from new. Keys between two cuts share a commit, a little above the refill's own.
Each sweep lists the commits that are due to it, in the list that it had already. So the keys are deleted by ordinary transactions: they are counted, observers hear of them, and a stop spares them.

| option | why it lost |
|---|---|
| Leave the keys out while loading | No observer hears of them, and a stop can't spare them. |
| Load each key at its old commit | It would be the one rule that replaces all lists. But versions would arrive below the safe point, undoing a load goes by one timestamp, and the lists must stay for an upgrade. It is the best next step. |
| One more commit, for all that is due | Of two deletions, the earlier would take keys that only the later covers. |
| Refuse the refill while the deletion runs | The deletion waits for the refill. To stop it and run it again takes keys that were written since. |

The earlier entry guessed that a second commit would touch every rule that goes by a refill's timestamp. It touched one: the first load must have the lowest commit.

A backup from before 0.4.0 has no commits, and nothing else tells the keys apart. Such a refill is refused, but only if it has a key of that deletion in the lost ranges.
It may be the only backup, so `--allow-deleted-keys` loads it. Until feature level 5, a deletion that still runs is refused in the same way.

## A stop reads the ledgers

Once the lease is over, the table names a timestamp above it. Each node then goes on from the sweep's position, and reads only each bucket's ledger at that timestamp.
These are the same parts and the same sum as in a whole pass. The read waits for undecided tallies, and its mark keeps a late step from committing.

It is a new pass with no timestamp to fetch and no key to wait for, since a stuck step is a common reason to stop. A stop must also end beside a bucket without a quorum.
So it gives up after 4 s without progress, and the count then says "at least".

The first draft left the counting's position in the record, so every stopped sweep would have shown 100% done.

## Runs

Three real nodes of 1 GiB on three cores, beside other work, by [this script](deletes-that-stay.sh). Each was run once, so the times are rough.

| | 0.4.0 | now |
|---|---|---|
| A node is killed during a deletion, which is then stopped: counted, of those gone | 116,590 of 117,990 | 114,154 of 114,154 |
| That stop took | 5.4 s | 5.9 s |
| A deletion of no keys, three times | 2.0, 2.0, 1.2 s | 1.3, 1.4, 1.4 s |
| A backup and a lost node during a deletion of 2,000,000 keys: left after the refill | 576,369 | 0 |
| The key that was written during that deletion | kept | kept |

In three mixed clusters, two stops took 9 and 10 s and said "at least". The third gave a short count as 0.4.0 does, which is what a control leader of that release would do. A mixed cluster refused the refill.

## What is left

[A later design](what-a-lost-bucket-gets-back.md) has ended some of these.

- If every node that was up at a deletion's end is lost, nothing knows of that end. The report says since when orders are in doubt.
- A stopped deletion and a rewind are not repeated, and of a dropped rule only [its whole passes](bugs/dropped-rule-keys-come-back.md) are. Nor is a deletion of which a rewind may have undone any part.
- A count lacks what a lost bucket had done before its backup: the run above said 1,847,713.
- A refilled key that was not yet due counts as written at the refill, so it expires late.
- Seeds still don't judge sweeps across a recovery. They now check the count of each stopped sweep.
