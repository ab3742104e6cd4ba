# Two old copies among five

The [restart rule](restarts.md) takes a majority plus one of restarted disks, which bears one old copy. Buckets bear more, since [the control group checks their disks](marks.md). Nobody checks its own, and in three zones one zone has two of its five.
So restoring one zone from images [lost commits](bugs/control-group-trusts-two-old-copies.md), with only one old copy in each bucket.

## The rule

Every group needs a proven majority, or all its votes intact. With up to four votes, that is the old rule. A bench's pair of three is unchanged: each of it has every commit, and one is no copy.

The [model](release-model/run.sh) had only been run with one old disk. It now has the setting `control`, which is run with two.

| rule | result |
|---|---|
| Four intact of five, as in 0.7.0 | Loses a commit in run 492. |
| Four of five, if two of them are proven | The same. The proven ones may be the two that lag. |
| All five answer, and one is emptied | Loses one in run 10,349. That takes three bad disks, but wiped ones are promised to cause only waits. |
| Three proven, or all five intact | Clean in nine million runs, with moves, benches, wipes, trust, snapshots and a twin. |

No rule on one set of five votes can be kinder. If one voter is silent and two others are unproven, those three may be all that had the last commit.

An exhaustive search of five voters with two old disks did not end within 60 million states.

## Four voters

The first guess was that the quorum would be enough, since all four of four bear two old disks too. The model refuted that in both directions:

| step | the loss | found in run |
|---|---|---|
| From four to five | A, B and the newcomer commit. A and B return as copies, and all four old voters elect a leader that never heard of it. | 87,570 |
| From five to four | B, C and D elect a leader. The deposed one drops C, and commits with all four that are left, once B and D have returned as copies. | 547,823 |

So the fifth voter first [shares a vote](shared-votes.md), and the votes go between four and five only while the voters stay the same. That is clean in thirteen million runs. A step in a bench needs the whole pair, and is left alone.
Never taking a restarted quorum of four would do too, but a power loss in mid-move would then need an operator.

## The others

- **Three voters** bear one old copy, as before. Two are their majority, and the model loses a commit in run 46. That holds for copies from when the group had three, also once it has five.
- **The oracle** is checked by the control group, but not for copies from the last two seconds, and a repeated timestamp harms every bucket. It is mostly on the same nodes, and waits for that group anyway, so it has the same rule.
- **Buckets with five replicas** kept four of five at first, to spare them the wait below. Two copies from their nodes' last two seconds then [lost a commit](bugs/five-replicas-trust-two-fresh-copies.md), though they are no majority. With the same rule, the model is clean in three million runs with two old disks, releases, splits and moves, and Raft no longer asks which group it is.
  Their wait lasts until the dead replica is replaced, and so for good on five nodes. There, five replicas need an operator after a power loss where three do not. Benching one of five would end that, but a second crash would then wait for the benched node. Leaving a dead replica out, as below, was not tried.
- **Nodes of 0.7.0** count as before when they lead or campaign. Each new quorum is an old one too, so the two mix, and no feature level is needed.

## The added wait

| one of the five is emptied, or has been down for under 33 s, and | 0.7.0 | now |
|---|---|---|
| the others restart one at a time | Serves | Serves |
| a second fails, and then the other three restart | Serves | Serves |
| two or more restart together, as in a power loss | Serves | **The cluster waits** for the fifth, or for `node trust --all` |

`status` names both steps. A power loss from which one of the five never returns always needs the operator. It did before for the buckets on that node, but not for the whole cluster, nor for a `--role control` node.
`lhstore chaos` restarts all nodes beside a dead one, and now gives that word, provided that no bucket asks for it.

With a spare node, the exposure ends when the seat is replaced, after 33 s. On five nodes it would have lasted for as long as the node was dead. So there the seat is left out at that same moment, and all four restarted are a quorum. These are the steps that the model's runs with four voters cover.

| when a dead seat is left out | verdict |
|---|---|
| Never | Built first. On five nodes, the most common size, one dead machine and a later power loss stopped the cluster. |
| After 3 s, as with a bench | Not built. Every slow restart would change the voters four times and copy the table. |
| Once the node counts as lost | With a repair time of 1 s, a node that was away for 20 s lost its seat and the lead of the oracle, and `LaggardTest` failed. |
| The same, but only after 30 s of silence | Built next. Under maintenance or a long repair time nobody counts as lost, so a power loss [stopped the cluster](bugs/dead-seat-outlasts-maintenance.md) for hours, even with a spare. |
| After 30 s, lost or not | `LinkFaultsTest` failed. By reading, the move changed the leader 3 s before a repair was due, which began that wait again. |
| After 33 s of silence, unless its zone is waited for | Chosen. That zone's seat has nowhere to go but to a majority in another. Left out, it could not help if a second zone were lost for good, and a `node trust` would become a recovery. |

That has a price of its own. If two of the four then fail and the first node returns, it can't make a majority, where before it could after `node trust`, or at once if it had only been cut off. One of the two must return, or the group be recovered.
