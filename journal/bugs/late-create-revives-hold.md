# A late creation brought a hold back

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

A hold was created and released while a connection stalled, and came back for a year.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the hold's name alone.

## Fix

Orders have [stamps and receipts](../orders.md).

## Test

`OrderFaultsTest.aLateCreationRevivesNoHoldUnderTheNextLeader` and `anOrderThatWasRefusedStaysRefused`. Without the fix, there was a hold.

## Cost

That of [stamps and receipts](../orders.md#cost).
