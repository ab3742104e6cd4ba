# `changes --skip-unavailable` called a list with gaps complete

**Group.** A report or advice was wrong.

## Found by

A model tester, by reading 0.3.0.

## How it showed

With half of the hash space left out, it printed "complete" and a cursor. Going on from that loses those changes for good.

## Cause

The last line did not look at the gaps.

## Fix

With gaps it says so, and prints no cursor.

## Test

`RecoverCommandTest.aBucketWithNoSurvivorIsFilledFromABackupAlsoAtASecondTry` saw both words without the fix.

## Cost

None.
