# One bucket without a quorum stopped expiry everywhere

**Group.** Work starved, or waited in a circle.

## Found by

A model, by reading 0.3.0, and then on real processes.

## How it showed

With one node of four down and one replica, a rule of 5 s had deleted no new key in any bucket after 75 s.

## Cause

A rule's next pass began only when the last one was whole. A lock whose primary was in the lost bucket also held up its own bucket, and two such buckets took turns to hold up the rest of their node.

## Fix

While a pass is overdue, the control group publishes a newer cut-off each period. A node that has done what it can makes a *lap* of its buckets with that. A lap skips keys whose locks are undecided, and is not reported.
A bucket whose step has waited long rests in proportion to the number of such buckets, and one that awaits its data is passed over.

To begin the next pass regardless lost: a pass that takes longer than the period would never reach the high positions.

## Test

`SweepFaultsTest.keysExpireBesideABucketWithoutAQuorumAndTheLocksOfItsTransactions` found every key left without the fix.

## Cost

Two fields of a sweep's plan, from feature level 4. The count of a rule leaves out its laps. A lap that meets a young lock of the lost bucket waits up to 30 s, once.
