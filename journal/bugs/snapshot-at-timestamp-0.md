# `status` blamed a snapshot at timestamp 0

**Group.** A report or advice was wrong.

## Found by

A model tester, after a power loss.

## How it showed

`status` said that "the snapshot at timestamp 0" held up clean-up.

## Cause

A new leader of the oracle offers nothing for 10 s. Whenever the offer stood still and the oracle had a leader, the control group blamed a snapshot.

## Fix

It says that the oracle has a new leader. While the retention time reaches back before all timestamps, it names no hold-up.

## Test

`BadDiskTest.noSnapshotIsBlamedAfterAPowerLoss`, which was an expected failure.

## Cost

None.
