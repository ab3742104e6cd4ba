# A restored cluster ran a notification twice

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

6 to 253 pages that were written once got two committed runs.

## Cause

A notice that came back and was spilled again was in two pages of the snapshot. The restore removed repeats only within a page of its load.

## Fix

A restore puts every notice on [the shelf](../shelf.md) with one timestamp and serial, so repeats are one row, also those in old backups.

## Test

With the shelf left unused, `RestoreFaultsTest.aNoticeThatABackupHasInTwoPagesIsPendingOnce` fails.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured. After a restore, each bucket with notifications reads its keys once to count them.
