# A rebuilt bucket kept one copy, though a second node was free

**Group.** A rule missed a path or another feature.

## Found by

Work on 0.4.0, by a scripted test.

## How it showed

After a recovery with one survivor, one node was added. The bucket stayed on the survivor alone until a third came.

## Cause

Repair ordered a move only to a full set of replicas.

## Fix

It also orders one that adds a copy, and sends such a move elsewhere if its new node is lost.

## Test

`LostNodesIssuesTest.aRebuiltBucketGetsASecondCopyIfOnlyOneNodeIsFree` found one replica without the fix. Two tests beside it lose the new node, and restart each of the two.

## Cost

A bucket with two replicas waits while either is down. If one is lost for good, it needs another `recover`, which then has a whole copy.
