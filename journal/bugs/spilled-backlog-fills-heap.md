# A backlog on disk still filled the heap

**Group.** Memory or size had no bound.

## Found by

A model tester, on 0.3.0.

## How it showed

With 2,048 buckets a node ended at 1.5 million notifications.

## Cause

Each page kept an entry in memory, which counted as nothing, and a page could be as small as 4 notices.

## Fix

For [the shelf](../shelf.md), memory has three numbers for each observer.

## Test

With the shelf left unused, `ShelfFaultsTest.whatAReplicaKeepsInMemoryDoesNotGrowWithTheBacklog` fails.

## Cost

That of [the shelf](../shelf.md): a new log command and a new kind of row, from feature level 4. Speed was not measured.
