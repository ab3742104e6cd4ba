# One cut link stopped splits

**Group.** No way round a silent node or a cut link.

## Found by

A model, reading the code.

## How it showed

In the simulator, the file did not grow while a bucket's leader could not reach the control group's leader.

## Cause

Reports went only straight to that leader. The node counted as down, but went on leading, so the table never heard of what it did.

## Fix

Other nodes [pass them on](../one-link.md#reports).

## Test

`LinkFaultsTest.theFileGrowsWhileALeaderOfBucketsDoesNotReachTheControlGroups`. Without the fix, the file did not grow.

## Cost

New fields in reports and their answers, from feature level 4. Such a node is no longer called down or replaced, so groups that it shares with the other end stay one replica behind, as with any other cut link.
