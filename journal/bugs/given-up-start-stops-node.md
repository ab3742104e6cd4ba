# The start of a given-up node stopped a sound one

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

After a recovery during a partition, each side admitted a node 6. A node that had been on the given-up side entered the new generation, and
the sound node 6 exited with 1.

## Cause

That node kept the start number of the other node 6, and passed it on.

## Fix

A node that enters a generation forgets the starts of all ids above that generation's last member. It does the same when it replays that step from its log.

## Test

`GenerationFaultsTest.theStartOfSuchAnIdIsNotPassedOn`, with and without a restart. Without the fix the number was passed on.

## Cost

None.
