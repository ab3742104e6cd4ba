# A sweep's count is short after a crash, and a backfill notifies twice

## Found by

A model, in a test of 0.3.0.

## How it showed

A deletion of 600,000 keys reported 598,976 after a node was killed. All the keys were deleted.

## Cause

A node counts in memory, and reports later. After a crash the keys are gone, and are not counted again. A backfill changes no key, so it can't see what it has done.

## Fix

Not fixed, and not tried. A fix exists: each step's transaction would also write its part's cursor and count to a reserved key, which the next leader reads,
a split divides and the sweep's end deletes. That is a new kind of stored row and a write more in each step, to mend a figure. No key is wrong without it:
the second notification only runs the observer again on a key's present value, as a second write of that value would.

## Test

None.

## Cost

None.
