# A restore lost the notifications that were spilled before a split

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

A backlog of 32,000 came back as 21,230, with no warning. Two testers found it.

## Cause

Spilled pages stayed in the parent at a split, so the parent's file had its children's notices. A restore took from each file only those of its own range.

## Fix

A restore loads the notices outside a file's range too, by exactly one of the parts that read the file (`Strays`). That rescues the backups that exist. [The shelf](../shelf.md) keeps new ones in their own files.

## Test

`OldNoticesTest`, on a backup that 0.3.0 wrote. Without the fix its restore lacked notifications.

## Cost

None for a whole restore. No format changes.
