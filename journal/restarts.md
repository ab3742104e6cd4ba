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
| A snapshot | The replica draws a new boot id. | A leader appends one marker for each boot, and the snapshot may have skipped it. |
| An empty disk | A replica is made blank when a peer first speaks of its group. | With three restarted nodes, the empty one's vote is needed. |
| `init` | Nodes create a group that has never reported, from the table alone. | If the group has in fact moved on, that replica is just an old copy. So `init` goes to one node, and an interrupted one finishes by itself. |
| Check-quorum | Uses the same test. | With a plain majority, an unproven leader with one follower would hold that follower back from a quorum that could work. |
| A torn last batch of the log | Cut off without asking whether it was synced. | At worst the disk is a slightly old copy. |

## The price

If A is down and B restarts, a bucket on A, B and C waits for A. We kept that as the default, since the alternative
loses acknowledged data. The client's error and `status` name the state and the way out.
