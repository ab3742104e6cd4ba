# The period in doubt starts late if all clocks run ahead

**Group.** Nothing that is left can know.

## Found by

A model, by reasoning about 0.3.0. Nobody has run it.

## How it showed

If a bucket's leader and every node that it hears are an hour ahead, the report's time is an hour after the writes that may be lost.

## Cause

The time is the slowest of those clocks.

## Fix

[Most cases have one now](doubt-starts-late-if-all-clocks-are-ahead.md). At the time we saw none. A cluster whose clocks are all an hour ahead sends and stores exactly what a cluster with right clocks does an hour later, so no
survivor can tell the two apart. The operator's clock at the recovery shows only how far off they are then, and they may have been set in between.
The time is right by the cluster's own clocks, as in its logs, and the manual says whose it is. Only "any write" would be true for all clocks, and it says nothing.

## Test

None.

## Cost

None.
