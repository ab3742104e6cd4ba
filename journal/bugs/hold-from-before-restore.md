# A hold accepted a timestamp from before a restore

**Group.** A rule missed a path or another feature.

## Found by

A model, in a review of 0.3.0.

## How it showed

`hold create --at` succeeded, though no bucket could answer that snapshot.

## Cause

Only the fence was checked.

## Fix

The control group refuses a timestamp below that of the last whole restore in its table. [Another fix](hold-from-before-recovery.md) covers refills and recoveries.

## Test

`RestoreFaultsTest.aTimestampFromBeforeARestoreCannotBeHeld`. Without the fix, the hold was granted.

## Cost

None.
