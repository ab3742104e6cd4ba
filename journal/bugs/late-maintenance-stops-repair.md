# A late copy turned maintenance on again

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

Maintenance was turned on and off while a connection stalled, and was then on for a day.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the parameter's name alone.

## Fix

Orders have [stamps and receipts](../orders.md).

## Test

`OrderFaultsTest.lateParametersDoNotReplaceLaterOnes`. Without the fix, the first parameters came back.

## Cost

That of [stamps and receipts](../orders.md#cost).
