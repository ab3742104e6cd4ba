# A late copy shortened the retention time

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

The retention was set to 2.3 s and then to a day. The first came back, and the history was cleaned up.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the parameter's name alone.

## Fix

Orders have [stamps and receipts](../orders.md). `configure` gives one order, where it gave one at every poll.

## Test

`OrderFaultsTest.lateParametersDoNotReplaceLaterOnes`. Without the fix, the first retention came back.

## Cost

That of [stamps and receipts](../orders.md#cost).
