# A late drain undid its cancellation

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

A drain was cancelled while a connection stalled, and the node was drained after all.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the node's id alone.

## Fix

Orders have [stamps and receipts](../orders.md).

## Test

`OrderFaultsTest.aDrainThatTimedOutDoesNotFollowItsCancellation`. Without the fix, the node was draining.

## Cost

That of [stamps and receipts](../orders.md#cost).
