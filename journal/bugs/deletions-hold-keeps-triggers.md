# A hold of deletions kept every trigger

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

With no key written or deleted, 600,000 triggers kept 26 MiB after compaction, against 8 KiB without the hold. Each default backup leaves such a hold for 8 days.

## Cause

A trigger is the deletion of an internal key, and the sweep kept those as it keeps users' deletions.

## Fix

Deletions of internal keys go at the floor, since no read of changes gives them. That also covers deleted rows of the shelf.

## Test

`RowsContract.aHoldOfDeletionsKeepsNoTrigger`. Without the fix the trigger stayed.

## Cost

None.
