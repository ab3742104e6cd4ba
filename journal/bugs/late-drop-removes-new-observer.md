# A late drop removed a new observer of that name

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

An observer was dropped and defined with another prefix while a connection stalled. It then saw at most 17 of 100 changes.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the observer's name alone.

## Fix

Orders have [stamps and receipts](../orders.md). `drop` gives one order, where it gave one at every poll. A restore that is undone drops only the definitions that it made, which has no test of its own.

## Test

`OrderFaultsTest.aLateDropLeavesTheNextObserverOfThatName` and `aDropThatTimedOutDoesNotFollowARepeatedDefinition`. Without the fix, no observer was left.

## Cost

That of [stamps and receipts](../orders.md#cost).
