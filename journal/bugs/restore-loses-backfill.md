# A restore lost the rest of a backfill

**Group.** A record was missing or forgotten.

## Found by

A model tester, by reading 0.3.0.

## How it showed

The keys that a backfill had yet to reach at a backup never got a run in the restored cluster.

## Cause

A backfill is a job, and a backup has no jobs.

## Fix

The backup's plan records the running backfills, and each part has the keys that they still owe as notifications (`Backfill`). The position is read before the snapshot, so keys near it are notified twice. For `--at` it is unknown, and all are notified.

## Test

Without the fix, `ObserverBackupTest.aBackupHasTheKeysThatABackfillHadYetToReach` fails.

## Cost

Such a backup reads the remaining keys once more, without their values. Its `plan.json` has one more field.
