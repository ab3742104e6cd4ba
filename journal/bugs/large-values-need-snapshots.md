# Under large values, followers kept needing snapshots, and nodes outgrew their memory

**Group.** Not traced.

## Found by

A model, on an earlier release.

## How it showed

Under a standing load of 8 MiB values, `status` was never healthy, and a node of 512 MiB once peaked at 991 MiB.

## Cause

The memory probably went into [long checkpoints](large-commits-exceed-memory.md). The cause of the snapshots was not traced.

## Fix

None of its own. With long checkpoints in files, neither shows. Three nodes of 512 MiB ran under 4, 12 and 48 stores for 30 s, and under 12 and 48 for 60 s on four cores,
all on a busy machine. No node sent a snapshot, and none passed 490 MiB.

## Test

None, since nothing fails.

## Cost

None.
