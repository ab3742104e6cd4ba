# A late renewal shortened a hold

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

A hold was renewed for a minute and then for a day, and ended within the minute.

## Cause

The client sent the order to another node while the first copy was on its way. The control group applied every copy, by the hold's name alone.

## Fix

Orders have [stamps and receipts](../orders.md).

## Test

`OrderFaultsTest` has late creations and releases, which failed without the fix. A renewal goes the same way, and has no test of its own.

## Cost

That of [stamps and receipts](../orders.md#cost).
