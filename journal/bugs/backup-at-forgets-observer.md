# A backup of an earlier snapshot lacked an observer that was dropped since

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

`backup --at` a hold had none of the 1,000 notifications that were pending in it, and said nothing. Two testers found it.

## Cause

A drop removed notifications with no history, and the backup took the table's present definitions.

## Fix

A bucket remembers its drops, and ends the dropped notifications at a timestamp taken after the drop (`ObserverHistory`). So it does for a lock that commits late. A backup asks a bucket for the observers of its snapshot.

## Test

With the shelf left unused, `ObserverBackupTest` and the two tests of drops in `ShelfFaultsTest` fail.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured. `define` and `drop` wait for a timestamp and one more log entry. A backup of a snapshot from before the last 256 of those is refused as too old.
