# After a recovery, two nodes got one id

**Group.** A stale or partial view was trusted.

## Found by

A model tester, on 0.3.0, and the simulator's seed 262245.

## How it showed

An emptied node of the given-up side was welcomed under the id of a sound node, which took it for a twin and exited with 2.

## Cause

The node that welcomed it had entered the new generation, but still had the given-up side's table. The id in that table had been given out again.

## Fix

An empty node ignores a welcome whose id for it is above the last member of any generation that the table does not record. It goes on asking, and
gets an id from the new table.

## Test

`GenerationFaultsTest.anEmptyFolderTakesNoIdThatOnlyTheOldSideGaveOut`. Without the fix the node took the id. Another test there makes up
a generation that no table records, and then adds a node. That generation now reaches as far as the added node.

The tester's script waits for the node to join while the link is still cut, so it no longer reaches its end. With the link mended first, the
node joins as 7, and node 6 lives.

## Cost

Such a node joins only once its seed has the new table.
