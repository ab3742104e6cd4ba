# A split cleared its child's rows over the tombstone of another history

**Group.** Two cases were taken for one.

## Found by

A model, by reading 0.3.0.

## How it showed

In the simulator: after old disks had come back and lost their replaced buckets, the next split left two of three replicas without the
child's rows. With such a tombstone on every replica, half of the bucket would be gone.

## Cause

`Replica.fork` took any tombstone of the child to mean that the child had already been on the node and left it.

## Fix

A tombstone of an earlier generation than the split forgets its log first, and keeps its term and vote. That is a record of its own, an
append from index 0. Deciding it again in a replay would be wrong for a log of 0.3.0, whose rows may already be cleared on the disk.

## Test

`ReplacedHistoryFaultsTest.aNewChildKeepsItsRowsOverTheTombstoneOfTheOldOne`, with and without a restart. Without the fix two replicas
cleared the rows. The plant is `split-believes-any-tombstone`.

## Cost

A new use of a log record, in disk format 4.
