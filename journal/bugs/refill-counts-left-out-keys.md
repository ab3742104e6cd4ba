# A refill counted the keys that it left out

**Group.** A report or advice was wrong.

## Found by

Two model testers, on real processes, during work on 0.4.0.

## How it showed

`recover --backup` said that 3,979 keys were loaded into a cluster that then had 2,401. The keys themselves were right.

## Cause

The loader counted what it sent. The bucket's leader then left out the keys that a `delete` had taken.

## Fix

The leader's answer names the entries that it has left out, and the loader subtracts their keys and bytes. A page that is sent again gets the same answer, since a round's deletions are fixed.

## Test

`IncrementalBackupTest.aRefillLeavesOutWhatADeletionHadYetToTakeFromAnyLink` now checks the figure, and fails without the fix.

## Cost

One more field in the answer to a load, of up to two bytes for each key that is left out. Nothing that is stored changes.
