# One old disk revived a group's former voters

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, before 0.4.0.

**How it showed.** A group moved from nodes 1, 2 and 3 to 1, 4 and 5 while 3 was down. Then only node 1 started, with an old copy, beside node 3
and an empty folder at node 2's address. They served stale reads and took commits, and `status` was healthy.

**Cause.** The [third kind of quorum](../lost-majorities.md) allows for one bad disk among the voters. But the voters were those of the candidate's log,
and the disks of former members are under no promise. Of the two that saw the change, one was old and one empty. The guard on snapshots read a table
that the empty node had taken from the other two. A deposed leader needed neither an election nor a snapshot to answer reads.

**Fix.** An emptied replica's votes, acknowledgements and confirmations name the oldest configuration in which they count: the table's, once a quorum
of the control group has confirmed that table since the node started. Until then they count for nothing, and the replica does not campaign.
It is refilled as before. The control group follows the same rule, so it must first have a quorum without that node.

| option | why not |
|---|---|
| Keep three restarted nodes with one empty disk serving | Impossible. Their disks and messages are the same as in the bug, and none of them knows of nodes 4 and 5. |
| Drop the third kind of quorum | After a power loss with one bad disk, a large cluster would need `node trust` on most of its nodes. |
| Go by any directive of a control leader | A deposed one sends those too. |
| Have learners ask for the confirmation too | Built first. Their word never counts, and the extra request moved three seeded tests of load over their limits. |
| Refuse only votes, or only snapshots | The deposed leader's reads need neither. |
| Let an unconfirmed node ignore its groups | No disk would be refilled while the control group is down. |
| Count no emptied voter during a move | A node that is away for a new disk has repairs ordered for all its buckets. So the replicas that the table lists stay under the promise until it records the move's end. |
| Stop a revived history when the true members return | Not built. The wrong answers are given by then. It now takes two old disks, or trust in one. |

**Test.** `FormerMembersFaultsTest`. Seven of its cases failed without the fix, one with the stale value from a deposed leader.

**Cost.** A control group of three with one emptied and one restarted voter waits for `node trust`, which `status` advises. So does a cluster of three or four
nodes after a power loss that damages one disk. Other groups in that state wait for the control group, and below feature level 4 for `node trust`.
There is one new field in Raft's messages. A leader on 0.3.0 ignores it, which took [another fix](old-release-revives-former-group.md).
