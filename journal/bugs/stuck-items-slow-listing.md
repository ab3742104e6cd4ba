# Ten items that stayed in a queue undid the jump over old deletions

**Group.** Work starved, or waited in a circle.

## Found by

A model tester, on e1b9a144. No release has it.

## How it showed

After a backup, two rows each had 200,000 items put and deleted. A listing took 4 ms if 3 early items stayed, and 912 ms if 10 did. 0.3.0 took 218 and 236 ms. The machine was loaded.

## Cause

`DeadSpans` kept the [first 8 runs](backup-slows-counter.md) of a row, so short ones pushed out the long one at the end. Each listing passed that one, checked it, and dropped the result.

## Fix

A row keeps its last run, and the 7 others with the most keys. A run that would not be kept is not checked.
Size alone would not do: a run is found a page at a time, so 8 runs longer than a page would keep the growing end out.

## Test

`KeptDeletionsTest.itemsThatStayDoNotPushOutTheLongestRun` and `theEndOfAQueueIsJumpedOverBehindRunsThatAreLongerThanAPage`. Without the fix, a listing passed 52,608 and 50,008 keys.

## Cost

Each listing still passes the runs beyond those 8, once, as in 0.3.0. A run that a write has split counts as empty, so it may be forgotten, and is found again only if a page of it outweighs a kept run or it is the last.
