# Swapped folders of 0.1.0 started where every node holds every group

**Group.** Nothing that is left can know.

## Found by

A model tester, on 0.3.0.

## How it showed

Two folders of a cluster of three changed places at the upgrade from 0.1.0, and started as each other's nodes. Nothing was lost.

## Cause

Such a folder names no owner, so the node that its groups name most often was taken for it. Here all are named equally often.

## Fix

The votes in the log tell. A candidate enters a term with its own vote, in one record. A voter enters it with none, and votes in a second
record. So a folder is the node's that it last stood as, and is none of those that it has voted for since.

**Beyond a fix:** a folder of 0.1.0 with no vote since its last checkpoint, among nodes that hold just the same groups. A checkpoint keeps
for whom a replica voted, but not whether it was the candidate, and no peer keeps anything about another's disk. With a vote or two
there may also be several nodes left that fit. Refusing those folders would refuse sound upgrades. They have the same replicas, so nothing is deleted.

## Test

`IdentityTest.andOneWithNoOwnerWhereEveryNodeHoldsEveryGroup`. Without the fix the folders started.

## Cost

None.
