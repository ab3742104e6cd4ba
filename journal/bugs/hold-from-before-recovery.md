# A hold accepted a timestamp from before a recovery

**Group.** A rule missed a path or another feature.

## Found by

A model, in a review.

## How it showed

`hold create --at` succeeded, though a rebuilt bucket answered "too old" to that snapshot.

## Cause

Only the fence and the last whole restore were checked.

## Fix

A new hold is checked against the buckets' horizons, as a rewind is. A renewal and a hold of deletions are not: a backup that has read all its keys needs them to finish.

## Test

`LostNodesIssuesTest.aTimestampThatARecoveryMadeUnreadableCannotBeHeld`, which was marked as failing.

## Cost

After a recovery, no new hold can keep an earlier snapshot for the other buckets alone.
