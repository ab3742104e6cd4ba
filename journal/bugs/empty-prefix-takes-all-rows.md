# An empty row prefix took all rows

**Group.** Input was misread or not checked.

## Found by

A model, in a review of 0.3.0.

## How it showed

In Java, `delete().rowPrefix("").columnPrefix("c")` deleted the column in every row.

## Cause

Only a task with two empty prefixes was refused.

## Fix

`rowPrefix` and `columnPrefix` refuse an empty prefix.

## Test

`OrdersTest.anEmptyPrefixIsRefusedBesideAnother`. Without the fix, nothing was thrown.

## Cost

A program that passed an empty prefix on purpose must leave the call out.
