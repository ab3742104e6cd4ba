# An observer ran for the reserved primary of a large transaction

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

An observer with an empty prefix had 1,101 runs for 1,100 keys.

## Cause

The stand-in's deletion counted as a change of a column.

## Fix

It notifies nobody, from the log entry on that begins [the shelf](../shelf.md), so replicas of mixed versions agree.

## Test

With the shelf left unused, `ShelfFaultsTest.theStandInPrimaryOfALargeTransactionNotifiesNobody` fails.

## Cost

None.
