# One cut link stopped the writes of a node's buckets

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

With the link between the oracle's leader and another node cut, an election left 75 of 200 rows taking no write.

## Cause

A new leader takes no prewrite until it has a timestamp. Its node held that question at its own replica of the oracle, which heard no leader.

## Fix

Such requests [go round](../one-link.md#requests) through another replica.

## Test

`LinkFaultsTest.everyKeyCommitsAndDeadLocksGo` cuts each link of 3 and 5 nodes in turn, each way and both. Without the fix, 37 of its 39 cases failed, most because a coordinated commit never ended.

## Cost

That of [going round](../one-link.md#cost).
