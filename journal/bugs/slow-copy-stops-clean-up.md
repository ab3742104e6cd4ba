# No space returned on a node while it sent a bucket slowly

## Found by

A model, by reading, and a model tester showed it on 0.3.0.

## How it showed

A node sent two of its 16 buckets at 64 KiB/s. All keys were deleted, and 184 MiB of values stayed, with a retention time of 2 s.

## Cause

A copy read one RocksDB snapshot from start to end, with the old versions. RocksDB has one floor for all keys, so the copy held that.

## Fix

A copy moves on to a new snapshot, between two keys, when the safe point has risen by 5 s. Its rows so run ahead of its state, as they do after any restart, and the log catches up.
Each part already brought the sender's safe point, so receivers of 0.3.0 need nothing new. If any of the range is cleared meanwhile, as when a child moves away, the copy stays on its snapshot.
So does one that has read twice the range's first size: my first version never ended if the range grew faster than it was read.
That still copied a growing row twice over, which `LargeRowTest` caught, so a copy also stays while its range is over a quarter larger than at first.

Raising the floor under one snapshot lost: the snapshot would keep deleted small values in the tables, and erasure would count them as gone.

## Test

`RocksRowsTest.spaceComesBackBesideASlowCopy`: without the fix, 50 MB stayed where 20 MiB may. `RowsContract` has what a copy gives after a clean-up, which failed too, and after a clear.
`aCopyEndsThoughItsRangeGrowsFasterThanItIsRead` failed with the first version, and `aCopyLeavesMuchGrowthToTheLog` with the second.
The simulator's copies move on at every rise of the safe point.

## Cost

A drain of the stage at each renewal. Not measured. A copy whose range was partly cleared or that its writers outrun still holds its node's floor, and so does one that is within a single key's history.
A recovery from a replica that has just been copied, and has yet to catch up, may keep later commits for some keys than for others.
