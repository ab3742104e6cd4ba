# Restarts: an old disk looks like a good one

## The problem

A node can't tell that its disk is an old copy. Under plain Raft, A and B commit x while C is cut off, A stops, B
returns from a copy, and B and C elect a leader without x.

## The rule that was built

Every replica starts *unproven*. A quorum is a majority of proven voters, or a majority plus one of any. A replica is
proven once a marker with its boot id is committed and on its disk. The design study model-checked this (design-study
figures: no violation in 20.6 million states with three voters, and in 36.8 million random runs), and found a loss in
each simpler rule that it tried: proof by catching up, by an election, by the control group's word, or by a surviving
leader's.

The model left out snapshots, splits, pre-vote and removal. What we decided there:

| case | decision | why |
|---|---|---|
| A split | The child is proven if the parent was when it *applied* the split entry. | Markers take effect in log order, so the split came after this boot's marker, and the child can't have had an earlier life to forget. A node that replays an old split is still unproven then. |
| A split that a node missed | A blank replica is proven if some ancestor here was proven at a level below the split's. | The same argument, without the split entry. At first such replicas were unproven, and we even had a test that expected the bucket to wait for `node trust`. The third check cut a node off, killed another, and asked why `status` spoke of a restart. |
| A snapshot | The replica draws a new boot id. | A leader appends one marker for each boot, and the snapshot may have skipped it. |
| An empty disk | A replica is made blank when a peer first speaks of its group. | With three restarted nodes, the empty one's vote is needed. |
| `init` | Nodes create a group that has never reported, from the table alone. | If the group has in fact moved on, that replica is just an old copy. So `init` goes to one node, and an interrupted one finishes by itself. |
| Check-quorum | Uses the same test. | With a plain majority, an unproven leader with one follower would hold that follower back from a quorum that could work. |
| A torn last batch of the log | Cut off without asking whether it was synced. | At worst the disk is a slightly old copy. |

## A marker that is committed but has not arrived

Pacing a returning replica ([failover.md](failover.md)) had a cost that we did not see: its marker is at the end of the log, so it
stayed unproven for 10.6 s after an absence of 20 s, against 1.7 s before. The third check killed a second node in that time, and
all 16 buckets stopped, with no commit in 40 s. The build before the pace went on.

| option | why not, or why |
|---|---|
| No pace for unproven replicas | Restores the window of 1.7 s, and with it the stalls that the pace removed. |
| A leader without a quorum stays on while it sends a committed marker | Helps only the buckets whose leader survives. |
| Prove a replica by word of its marker, without the log | A rule that the model never checked, and most simpler ones lost data there. |
| **Any replica answers an unproven one's pre-vote with committed entries** | Built. The rule is as it was: the marker is committed and on the disk. Committed entries may come from anybody. The window shrinks to the time that a marker takes to commit, which is less than before the pace. |

Only the last was built; the others were ruled out by reading. `ReturnFaultsTest` has both deaths, and both fail without it.

## The price

If A is down and B restarts, a bucket on A, B and C waits for A. We kept that as the default, since the alternative
loses acknowledged data. The client's error and `status` name the state and the way out.
[Benching](benching.md) later removed most of that price.
