# A recovery from a table with half a split never ended

**Group.** A stale or partial view was trusted.

## Found by

Seed 5374 of the simulator, on e2ab588.

## How it showed

The recovery stood still while it rebuilt the buckets, however often the command was run. Bucket 1 never got a leader.

## Cause

The last node left had its table in pages of different ages: bucket 1 from before a split, and its child 129 from after. The control group was lost, so no delta came. Both were planned, with ranges that overlapped, and the child's rebuilding discards whatever claims its range.
The opposite tear, a parent's new level with no child, left a range in no bucket.

## Fix

`TornTables` adds the missing half of each split, for the plan and for the rebuilt control group's table.

## Test

Two tests in `LossesTest`, one for each tear, failed without it. The seed passes on e2ab588 with the fix added. Only that run covers the rebuilt table.

## Cost

None.
