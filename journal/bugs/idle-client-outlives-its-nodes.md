# An idle client knew only a node that was removed (no bug)

## Found by

Seed 59964 of the simulator, on e2ab588.

## How it showed

The follower of changes timed out with "n1:7400: no answer".

## Cause

The cluster began as one node, the only address that the follower was given or had learned. It sent nothing from 0.6 s to 34.4 s. Three nodes joined in that time, and the first was drained and removed at 30.1 s.
Seed 325865, on eff362f8, is the same: its follower knew three nodes, and all three had been removed before it heard from any.

## Fix

None is possible in the client: it has no address that leads to the cluster, and it says which one is silent. The manual's advice is to give a few addresses, or a name with several.

## Test

None. The simulator asks too much of such a client, and another seed may do so again.

## Cost

None.
