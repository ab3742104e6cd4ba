# Two recoveries gave their generations one number

## Found by

Seed 8160 of the simulator, on e2ab588.

## How it showed

The simulator said that a node had not joined. It had, but the simulator's own copy of the table lacked it.

## Cause

A first recovery rebuilt the control group, whose host was lost before any other node had its table. The second took its number from the tables and logs that were left, and so began at 2^40 too. A client that had the first one's table then applied the second one's deltas to it, and missed what lay between.

## Fix

A generation's number is also above the count of those in the lineage, which the other nodes had learned.

## Test

`LossesTest.aGenerationWhoseTableWasLostKeepsItsNumber` got 2^40 without the fix. The seed passes on e2ab588 with the fix added.
A first recovery of which no node that is left has heard still can't be counted.

## Cost

None.
