# `backup --at` a snapshot inside a backfill that had ended lacked the rest of it

**Group.** A record was missing or forgotten.

## Found by

A model, while it fixed [a sibling](restore-loses-backfill.md).

## How it showed

After the restore, the keys that the backfill had yet to reach in that snapshot were not pending.

## Cause

The backup looked only for backfills that were still running.

## Fix

A sweep records a timestamp as it ends. The backup asks the control group for those that were under way in its snapshot, also among the last 1,024 that have left the table. Without that group it has only the table's. To go by the lease lost: a backup up to 4 s after the end would notify every key again.

## Test

`ObserverBackupTest.aBackupOfASnapshotInsideABackfillThatHasEndedHasTheRestOfIt`, which was marked as failing. It now also lets the job leave the table.

## Cost

`SweepPlan.ended` and `JobOrder.during`, from feature level 4. A sweep ends one timestamp later.
