# One transaction with many observers exhausted every heap

**Group.** Memory or size had no bound.

## Found by

A model tester, on 0.3.0.

## How it showed

500 keys of 8,000 bytes and 64 observers ended the nodes with `OutOfMemoryError`, and again at each restart.

## Cause

Applying a commit copied its key for each observer, with no bound. Only a leader spilled, later.

## Fix

Every replica puts what does not fit on [the shelf](../shelf.md) as it applies the commit. The rows are made only as they are written (`RowBatch`).

## Test

With the shelf left unused, the node of `ObserverFanOutTest` ends.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured. A log that 0.3.0 wrote is replayed as it was, so a node that is in this state needs a larger heap for its next start.
