# Two recoveries gave their generations one number

**Group.** A stale or partial view was trusted.

## Found by

Seed 8160 of the simulator, on e2ab588.

## How it showed

The simulator said that a node had not joined. It had, but the simulator's own copy of the table lacked it.

## Cause

A first recovery rebuilt the control group, whose host was lost before any other node had its table. The second took its number from the tables and logs that were left, and so began at 2^40 too. A client that had the first one's table then applied the second one's deltas to it, and missed what lay between.

## Fix

A generation's number is also above the count of those in the lineage, which the other nodes had learned.

That missed a cluster which 0.2.0 had recovered, since such a generation has a number and no place in the lineage. The generations that the table lacks
are now counted on top of the table's number.

A first recovery of which no node that is left has heard can't be counted, but the shared number does no harm. The two are then rivals, and frames name a
generation by its id, so no node or client takes anything from both. What did harm was the first one's host, if it came back: as a rival it kept running, and a
new client that it answered first refused the real cluster. It now exits as any node that was given up, if its own recovery has not got beyond sealing and
counts on a node that went with the other. A client that had seen that first recovery must still be restarted. So must the recovery, with one more node named,
if such a client tells a survivor of the first in the moment before that hears of the second.

## Test

`LossesTest.aGenerationWhoseTableWasLostKeepsItsNumber` got 2^40 without the fix, and `soItDoesAfterARecoveryThatLeftNoLineage` a number twice. The seed passes on e2ab588 with the fix added.
In `RepeatedRecoveryFaultsTest.oneOfWhichNoSurvivorHasHeardGivesWayToTheNext` the host went on running.

## Cost

None.
