# With syncs of 280 ms, no leader was ever elected

**Group.** A deadline was missing or wrong.

## Found by

A model tester, on real processes of 0.4.0, with a library that delays each sync.

## How it showed

Three nodes committed slowly until one was stopped. Its buckets then stayed without a leader.

## Cause

A batch of the log takes two syncs, and a write may wait for two batches. A pre-vote, the candidate's own vote and the voter's each waited for that, and
the candidate's timer began a new campaign first. The same fixed times were in a leader's test of its quorum, hand-overs, snapshots, forwards, orders, moves,
the oracle's ceiling, a sweep's lease and `init`. Long round trips met several of them too.

## Fix

Nodes measure syncs and round trips, and [those waits grow with them](../slow-pace.md).

## Test

`SlowClusterFaultsTest`, and slow runs among the seeds. The plant `pace-ignored` takes the allowances away.

## Cost

Three more numbers in each beat, and one in a report from a slow node.

## Not covered

See [the limits](../slow-pace.md#limits).
