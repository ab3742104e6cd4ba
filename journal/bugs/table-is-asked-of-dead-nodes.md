# A client asked dead nodes for a newer table, and not the live one that told of it

**Group.** No way round a silent node or a cut link.

## Found by

Seed 323761 of the simulator, on eff362f8.

## How it showed

A client with a table two generations old asked six removed nodes in turn, 2.5 s each, and timed out. A live node gave it timestamps all the while.

## Cause

Only the first copy of a fetch went to the node last heard, and only if the old table did not call that node down. Later copies went round the old table's nodes.

## Fix

A fetch begins at the node that told of the newer version, whatever the old table says of it. If a fetch is under way, its next copy goes there.
Each node gets one such turn for a page, so one that tells of a table and never sends it does not hold the fetch.

## Test

`TableFetcherTest`. Without the fix, the client asked a dead node first, and a fetch under way did not turn to the live one. The seed was not replayed with the fix: it is exact only for eff362f8.

## Cost

No more requests, and no change to the protocol. Not measured.
