# Spark's one hold did not keep all of an application's snapshots

**Group.** A rule missed a path or another feature.

## Found by

A model that tested 0.7.0 as a user.

## How it showed

After a standby's promotion, the second of two DataFrames was too old. And once a hold had ended, new DataFrames got none while the old one existed, so a pause of 25 s ended them.

## Cause

`Keeper` tried to hold only the oldest snapshot. A standby keeps only the very snapshot that is held. And "too old to hold" was taken for a missing right. Any refusal also released the hold that there was.

## Fix

Each snapshot of a standby has its own hold. Elsewhere the oldest that can be held has it. A hold is renewed by name, and none is released after any other refusal. A new snapshot asks the cluster whether its hold still exists.

## Test

`SnapshotsTest.eachFrameOfAStandbyOutlastsThePromotion` and `aFrameThatIsTooOldToHoldLeavesLaterOnesTheirHold`.

## Cost

A new snapshot asks for the standby's state and for the list of holds. On a standby an application takes up to 50 of the 100 holds, and renews each every 10 s. A further snapshot is refused.
