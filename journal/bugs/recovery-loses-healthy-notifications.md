# A recovery lost the notifications of healthy buckets

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

With a backup taken after the last write, 11,476 of 32,000 pages never got a run. Most were in buckets that were never lost.

## Cause

A lost bucket took along the pages that it had spilled for its children, and the refill dropped their notices. A refill of a child never opened the parent's file. A parent that `--skip-unavailable` left out hid its children's notices in the same way.

## Fix

[The shelf](../shelf.md) keeps each notification with its key. For pages that 0.3.0 spilled, a refill reads the ancestors' files too, and triggers what a lost bucket's file has for healthy ones.

## Test

`OldNoticesTest` failed without the refill's part. With the shelf left unused, `ShelfFaultsTest.aSplitLeavesEachNotificationWithItsKey` fails. The seeds excuse a lost notification only if it was in a page, so now none.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured. A refill from a backup with observers reads some more files, and does not check them beforehand. Nothing says whether a notice from a page of 0.3.0 has run since the backup, so it may run twice.
