# Laggards: a restart beside a node that lags or hangs

## The problem

A restarted replica is proven by a marker, and until then the other two must commit. If one of them is minutes behind, so is the marker.
A model tester slowed one node's link to 10 Mbit/s under 4 MB/s of writes, and restarted another. Commits still stalled after 224 s. With the slow node cut off, they stalled for 6 s,
since a silent node is [benched](benching.md). A node that returned far behind ended its bench with its first answer, and a hung disk was benched only after 17 s.

Only the timing of benches changes here. No quorum does, so a wrong verdict can cost a wait and never a commit.

## What a bench costs

Say A needs X to catch up, and C goes down for R. Without a bench the group waits for X. With one it waits for R, or for an operator.
So a bench pays only if X is long, and the leader must estimate X. Bytes alone don't say it, and nor does a delay.

| sign | benched | until |
|---|---|---|
| A owes the groups that this node leads more than it took in the last 15 s, plus one append | After 6 s, plus the allowance for a slow disk, in the groups that it owes | It owes half of that, or has been under the limit for as long |
| A beat to A waits over 3 s on its way there | After 3 s more, in all groups | Likewise |
| A says that its log hangs | 3 s after the sync began | It beats again |
| A says that its rows hang and its memory for them is full | After about 5 s | Likewise |
| A waits for a snapshot | After 7 s, in that group | It has it |

A bench that began for any reason stays while A owes more than an append plus half of what it took lately, or its link is in doubt.
For 15 s after A's return, and for as long as beats to it queue, another leader's word that A is far behind counts too. A benched voter is handed no group.

The price: after a long absence under heavy load, both of the pair are needed for most of the paced catch-up too. At 400 kB/s and 30 s away, the simulator's bench ends within a second.

## Options not taken

| option | why not |
|---|---|
| End the bench at the return, and bench again if A stays behind | A flap at every such return, with a gap in which a restart stops buckets. |
| Keep the bench until A has everything | Under load it never has. Catch-up is paced, so this would double the time in which one more death needs an operator. |
| Go by the table's `slow` | It begins at 18 ms of lateness, and knows nothing of a backlog. |
| Prove B by A's confirmation of the term, which needs no log | It would have no price at all. But it is a new quorum, and a like rule failed in the model with five voters. It needs a model first, and was not tried. |

## What the aimed seeds found

The first form passed the tester's script (7 s) and 21 scripted cases. Then random runs of this situation failed, 5 of 200 with a queue for each link, and 20 of 139 with one queue for the node.

| what happened | change |
|---|---|
| The laggard, as a leader, saw long round trips and benched a sound node. | The wait on the way back is measured from the beat's own clock, and left out. |
| A leader of idle groups ended its bench at once, and another leader's entries then clogged the link. | Beats name the nodes that are far behind. |
| The node that had named it died, its word lapsed, and the leader began to leave the bench alone. | A word stands until it is withdrawn, or for 3 s. |
| A new leader knew no match indexes, and so counted no debt. | It guesses, by the tail or the bucket's size. |
| The table's preferred leader was the laggard, which got its bucket back and ended its own bench. | No hand-over to a benched voter. |
| The pair took 26 s to elect: a campaign waited for up to six times the node's longest round trip. | It goes by the group's likely candidates. |
| After a gap of 10 s `Pace` had forgotten the link, and one reading of 0 ended the bench for 3 s. | `Laggards` keeps its own readings. |
| Each silence had the whole window sent again, and the node had not caught up after 240 s. | No probe over a link that is known to be clogged. |

An older test found one more: a disk whose batches take 8 s owed a few bytes and had taken none, was benched, and then one of the pair died. Hence the one append and the allowance.

With these changes 399 of 400 runs pass, with values of which the link carries four a second. The other stalled for 17 s, where 15 are allowed, since [the oracle went back to the laggard](bugs/oracle-returns-to-a-clogged-node.md).
The first runs had values that took 2 s each, and 3 of 200 of those [still fail](bugs/leader-behind-very-slow-link.md).
We tried making a control leader that hears most nodes late step down. It changed nothing (20 failures in 139 runs against 21 in 136), and was deleted.

On real processes the tester's script serves 10 to 15 s after the restart on busy cores, on three nodes and on five.
No test isolates the first two signs or their patience: plants that removed one of them passed the scripts that were meant to catch them.

## What `status` says

A restart before the bench still waits. `status` counts a voter with a stuck disk as missing. It also names `node trust` once the restarted node has been up for 10 s and its group still can't commit,
whatever the cause: that covers laggards and cut links. Sooner would advise trust in every ordinary power loss. `WaitAdviceTest` plays each wait that has no end, and does only what `status` says.

## Checked by another model

Three real nodes on four crowded cores took all that three or four writers could send for a minute: about 13 MB/s in values of 200 kB, and 40 MB/s in values of 900 kB with one node at a low priority.
That node was called slow, but none was benched, and commits went on within 2 s when another was then killed. The tester's script for a slow link served 10 s after the restart. A hung disk was not tried on real processes.
