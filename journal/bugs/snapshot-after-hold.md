# A snapshot died with the hold under which it was opened

**Group.** A stale or partial view was trusted.

## Found by

A model tester, on 0.3.0.

## How it showed

`snapshotAt(held)`, a read, and then the release of the hold. The snapshot was too old within a second, in half of the tries.

## Cause

When the hold ended, the control group raised the fence to what the oracle had offered before it heard of the snapshot. After a failover of the oracle, that offer could be 10 s old. The end of a rewind had the same gap.

## Fix

When the oldest hold or rewind ends, `Collectable` keeps the fence there until a report that was made under a table which shows the end.
The report's own table version is not enough: a deposed leader of the oracle may have the new table, and know nothing of snapshots that its successor has heard of.
So a report names the version that the leader had when it proposed its last committed ceiling. That part comes from reading, and has no test of its own.
A confirmation round for each table version worked too, but added messages.

A snapshot that is opened beyond the retention time, with no hold, may still answer a few reads and then be too old. The manual promises nothing for it.

## Test

`OpenSnapshotsTest.aSnapshotOutlastsAHoldThatEnds...`, before the next report and after a failover. Without the fix both were too old.

## Cost

Clean-up goes on up to 1.5 s later after the end of a hold, or a new leader of the control group. Reports have a new field, which older nodes ignore.
