# A backup had notifications from after its snapshot

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

A restored cluster ran about 6,500 triggers whose transactions it did not have.

## Cause

A page was dated by its oldest notice.

## Fix

Each row of [the shelf](../shelf.md) has its own timestamp.

## Test

With the shelf left unused, `ShelfFaultsTest.aSnapshotHasNoLaterNotificationAndNoneTwice` fails. The seeds check it too.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured.
