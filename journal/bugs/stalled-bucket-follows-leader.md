# A recovery stood still, since a stalled bucket's host followed another leader

## Found by

Seed 1499 of the simulator.

## How it showed

The recovery never ended its sealing. One bucket had a dead voter, one that awaited a lost ancestor, a sound one and a learner.

## Cause

The sound voter and the learner had equal logs, and the plan chose the learner. The voter was elected with the waiting one's vote, and could commit nothing. A host does not rebuild a group while it follows a leader.

## Fix

Of equal copies, the plan takes the leader's, and then a voter's. To let a follower rebuild lost: the old leader could go on answering reads.

A learner that is strictly ahead, or a second sound voter of five that is elected after the plan, could still stall a recovery so. Neither has been seen.

## Test

`LossesTest` chose the learner without the fix, and the seed failed.

## Cost

None.
