# An old disk brought back buckets of a replaced history

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

A recovery rebuilt the table from a node that had missed splits. When a node later started on its old disk, the buckets that the lost
history had split off elected leaders, copied themselves to other nodes, gave stale reads and lost acknowledged writes.

## Cause

Every guard against a replaced history needed a placement, and such a child has none.

## Fix

A bucket that the table lacks is judged by its nearest ancestor that it has. If that is of a later generation, the bucket gets no vote, its
snapshots are refused, and its node deletes it. A true child begins at an index of its parent's generation, so it is never taken for one.

The same number can come back by a later split. The table then places the child in its parent's generation from the first, and takes no
voters from the old one. That child counts its terms anew, so votes compare generations before terms. A leader of a replaced history that
has a placement is deleted too.

## Test

`ReplacedHistoryFaultsTest`. Without the fix the child stayed, got votes, and left the bucket of the later split without a leader. The plant
is `recovery-spares-unplaced-child`.

## Cost

None measured. No change of format.
