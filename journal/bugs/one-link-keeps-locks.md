# One cut link kept dead locks

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

A dead writer's keys could not be read while the link between the leaders of its primary and its secondary was cut.

## Cause

The question to the primary waited at the asking node's own replica, which heard no leader.

## Fix

Such requests [go round](../one-link.md#requests) through another replica.

## Test

`LinkFaultsTest.everyKeyCommitsAndDeadLocksGo` cuts each link of 3 and 5 nodes in turn, each way and both. Without the fix, 37 of its 39 cases failed, one with the dead locks still there. The others failed before that check.

## Cost

That of [going round](../one-link.md#cost).
