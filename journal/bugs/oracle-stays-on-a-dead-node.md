# The oracle stayed placed on a node with no replica (no bug)

**Group.** The test was wrong.

## Found by

Seed 282525 of the simulator, on eff362f8.

## How it showed

After a recovery the table had the oracle on nodes 3, 4 and 5 for good, and node 3 reported no replica.

## Cause

The simulated operator stopped node 3 for good at 17.9 s. The node that it started in its place was removed a second later, and exited. That left two running nodes, which kept the oracle serving. The one address under two ids was that newcomer's, once in each side's table.

## Fix

None is needed: no node was free to take node 3's place, and a system group does not shrink below three.

## Test

None. It was traced, and not scripted.

## Cost

None.
