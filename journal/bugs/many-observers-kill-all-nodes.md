# An import with 32 observers exhausted every heap

**Group.** Memory or size had no bound.

## Found by

A model tester, on 0.3.0.

## How it showed

One to three of three nodes ended after about 25,000 keys, and again when restarted.

## Cause

A leader spilled one observer's queue in 100 ms, and nothing held the writers back.

## Fix

As for [one large transaction](observer-fan-out.md). Rows that are not yet written count towards `backlog-bytes`, which holds writers back.

## Test

With the shelf left unused, the node of `ObserverFanOutTest` ends.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured.
