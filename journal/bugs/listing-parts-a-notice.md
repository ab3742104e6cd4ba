# A listing of the shelf missed a notification between two pages

**Group.** Late, repeated or concurrent work.

## Found by

The simulator, in [the shelf](../shelf.md) before its first commit.

## How it showed

Seed 81: a snapshot's listing lacked a notification that was pending in it.

## Cause

A page ended just before its row. It was brought back and run before the next page, and its row of history sorted before the boundary.

## Fix

A page ends before all rows of a notice, unless it has listed that notice. A length in the key keeps a notice's rows together.

## Test

`ShelfFaultsTest.runsBetweenThePagesOfAListingHideNothing`. It fails with the plant `listing-parts-a-notice`, which puts the bug back.

## Cost

Two bytes a row.
