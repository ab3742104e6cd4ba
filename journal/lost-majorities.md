# Emptied disks must not outvote a history

## The problem

The [restart rule](restarts.md) took an empty disk for an old one, and allowed for one of those in a group. Two real clusters
showed what that costs. Both ran on 0.1.0.

| steps | 0.1.0 | now |
|---|---|---|
| Three replicas. Stop C, move 50 from alice to bob, empty A and B, start all. | alice has her 100 back, and `status` is healthy. | No answer. `status` says that a majority is lost. |
| Five replicas. Stop 4 and 5, commit 200 keys, empty 1 and 2, pause 3, start the others. | A scan finds 0 keys, and 44 once node 3 resumes. | No answer, and then 200 keys. |

An old copy can't be recognised, but an empty disk can. The rule threw that knowledge away.

## The decision

A vote or an acknowledgement has one of three standings: emptied, restarted or proven. A quorum is

- a majority that is proven, or
- a majority plus one, none of them emptied, or
- every voter, with a majority that is not emptied.

With one bad disk among three or four voters this is the old rule. Each line contains a majority that has lost nothing, so
any number of emptied disks is safe. The first two lines survive an old copy on top of them.

| option | why not |
|---|---|
| Emptied replicas don't vote | Three nodes that lost power, one with a new disk, would never start: the other two are unproven, and need the third to show that nobody is missing. |
| Count an emptied replica as the "plus one" | Of five voters, one emptied and one old copy would lose a commit, with a third holder down. The stricter rule costs only a wait when one is down, one emptied and a third restarted. |
| With an even count, let half the voters be emptied | Half does meet every majority of the same configuration, but not of the next one, which a stale replica has not seen. So `--replicas 2` now waits after one emptied disk. |
| Let a proven leader refill two emptied followers | They may have deposed it and committed more before they were emptied. `aRestartInMidRefillForgetsNothingOfTheLoss` has that order. |

The first three were ruled out by reasoning. The second, without its majority, is the planted bug `emptied-like-restarted`.

## Which replicas are emptied?

A node with a new disk does not know what the old one held, and the table that it is given may be stale.

| option | result |
|---|---|
| One flag for the node, until the groups in its table are proven | Not built. A child that the table does not list yet would count as intact, and one lost bucket would keep the flag up for all. |
| Every replica that starts blank | Safe, but a node that merely missed a split would count as emptied in the child. One real loss on top would then stop a bucket that lost a minority. |
| **Every blank replica, unless an ancestor on this disk was refilled before the split** | Built. It is the argument that makes a child proven, kept across restarts as one level for each replica. |

A learner starts emptied too, which costs nothing: it is promoted only once proven. The groups of `init` start intact only on
the folder that was pledged to the cluster. The flag is logged before the replica's first vote, and cleared in the log before
it counts as proven. A 0.1.0 folder has no such record, and is taken as intact.

The flag is a new field, which a 0.1.0 node neither sends nor reads. Nothing waits for the feature level, and a group is
protected once all its nodes are upgraded.

## Zones

With zones of three, one and one nodes, the oracle's five voters were all five nodes. No choice of five helps; three does, and
tolerates the loss of any zone where five tolerated two nodes. The controller builds three candidate sets (five, three, three
without regard to dedicated nodes) and takes the first with no majority in a machine or zone. `ZonesTest` failed seven of its
nine cases before. For buckets of five replicas, a zone's majority now weighs more than a shared machine.

## The rules in detail, at 0.5.0

An emptied node may have forgotten that its group has moved to others. So it counts as down until a quorum of the control group has confirmed its table since it started, and never counts among
members that this table has replaced. Until the table records the end of a move, the replicas that it lists count as the group's. The same goes for an unproven replica of a group that a recovery
has left with one or two voters, and fewer than `--replicas`, and of any such bucket in a cluster of three nodes or more, since the group may have grown. If that is the control group, nobody can confirm the table, so it waits for `lhstore node trust`.
