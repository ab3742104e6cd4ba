# A sweep that had finished was reported as unknown

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

With 8 threads running deletions, `Sweeps.run` threw "the cluster has no record of job N any more".

## Cause

The table keeps 4 ended sweeps, and 8 can end between two polls.

## Fix

The control group keeps the last 1,024 jobs that have left the table, and gives one to whoever asks about it.

## Test

`OrderFaultsTest.theEndOfASweepIsKnownAfterItHasLeftTheTable`. Without the fix, the answer lacked the sweep.

## Cost

The control group's state grows by those records, from feature level 4.
