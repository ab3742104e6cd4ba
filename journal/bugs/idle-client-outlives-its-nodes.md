# An idle client knew only a node that was removed (no bug)

**Group.** Nothing that is left can know.

## Found by

Seed 59964 of the simulator, on e2ab588 and again on 55306243.

## How it showed

The follower of changes timed out with "n1:7400: no answer".

## Cause

The cluster began as one node, the only address that the follower was given or had learned. It sent nothing from 0.6 s to 34.4 s. Three nodes joined in that time, and the first was drained and removed at 30.1 s.
Seed 325865, on eff362f8, is the same: its follower knew three nodes, and all three had been removed before it heard from any.

## Fix

None in the client: it has no address that leads to the cluster, and it says which one is silent. Polling while idle would only narrow the gap, and is not promised. The manual's advice is to give a few addresses, or a name with several.

## Test

The simulator was wrong to forbid this timeout in a run without faults. It now allows one only if every node that existed when the client last heard from any is gone for good.
With that change alone the seed passes on 55306243. `StrandedClientTest` scripts the case, and shows that a client which heard from the old node after the others had joined is not excused, and goes on.

## Cost

None.
