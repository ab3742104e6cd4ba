# A late release ended a new hold of that name

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

A hold was released and created again while a connection stalled. The new hold then ended, and its snapshot was cleaned up.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the hold's name alone.

## Fix

Orders have [stamps and receipts](../orders.md).

## Test

`OrderFaultsTest.aLateReleaseLeavesTheNextHoldOfThatName`. Without the fix, no hold was left. The simulator's mirror now uses two names in turn, and the plant `order-ignores-receipts` undoes the fix.

## Cost

That of [stamps and receipts](../orders.md#cost).
