# `recover` gave up while the table kept changing

**Group.** Work starved, or waited in a circle.

## Found by

Seed 316652 of the simulator, on eff362f8.

## How it showed

With 323 buckets, each of 20 looks found a node that had "yet to get the newest table". Nothing was changed.

## Cause

The buckets were lost in the middle of moves. Repair gave each a new target whenever it was overdue, which made over 20 tables a second. The plan wanted every node to have each lost bucket's latest placement.

## Fix

If a bucket's level and voters are as at the look before, a node needs only the placement of that look.

## Test

`LossesTest.aNodeNeedsTheTableOfALostBucketsVotersButNotOfItsLatestTarget`. It uses the fix's new argument, so it was not run without the fix. The seed passes on eff362f8 with the fix added.

## Cost

None.
