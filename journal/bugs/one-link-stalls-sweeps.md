# One cut link stalled sweeps

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

With the link between the oracle's leader and another node cut, a sweep never did that node's buckets.

## Cause

A sweep's steps go through the node's own coordinator. Its requests for timestamps waited at its replica of the oracle, which heard no leader.

## Fix

Such requests [go round](../one-link.md#requests) through another replica, and so do the [reports](../one-link.md#reports) that tell of progress.

## Test

`LinkFaultsTest.everyKeyCommitsAndDeadLocksGo` has every node's coordinator commit with each link cut, which never ended without the fix. It runs no sweep: that was checked by the script that showed the bug.

## Cost

That of [going round](../one-link.md#cost).
