# A recovery stood still, since a stalled bucket's host followed another leader

**Group.** A rule missed a path or another feature.

## Found by

Seed 1499 of the simulator.

## How it showed

The recovery never ended its sealing. One bucket had a dead voter, one that awaited a lost ancestor, a sound one and a learner.

## Cause

The sound voter and the learner had equal logs, and the plan chose the learner. The voter was elected with the waiting one's vote, and could commit nothing. A host does not rebuild a group while it follows a leader.

## Fix

Of equal copies, the plan takes the leader's, and then a voter's. To let a follower rebuild lost: the old leader could go on answering reads.

A second sound voter of five that is elected after the plan stalled it too, and running `recover` again did not help. Such a leader has committed nothing, and now makes the host campaign once that has its whole log.
An ordinary hand-over waits for a commit, so it would not do.

A learner that is strictly ahead may be the host too. It can't campaign, and no other node may be told to rebuild. So the leader steps down into the next term, and tells the learner of that term.
The learner then follows nobody, and rebuilds before the next election. If it misses that moment, the next leader does the same. To step down in silence would not do: the node's beats stand in for a leader's word.

## Test

`LossesTest` chose the learner without the fix, and the seed failed. `StalledBucketTest` has the voter's case and the learner's. Each fails without its fix.

## Cost

None.
