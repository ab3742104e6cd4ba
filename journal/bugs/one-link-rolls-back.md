# One cut link rolled back live writers

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

With the link between the control group's leader and another node cut, some rows' writers were rolled back at every attempt.

## Cause

The table called that node down, so clients asked the replica beyond the cut first. It heard no leader, and held each request for 1 s. A renewal has 600 ms, and each began at that node.

## Fix

Such requests [go round](../one-link.md#requests) through another replica.

## Test

`LinkFaultsTest.everyKeyCommitsAndDeadLocksGo` cuts each link of 3 and 5 nodes in turn, each way and both. Without the fix, 37 of its 39 cases failed, four with "rolled back: its locks had expired".

## Cost

That of [going round](../one-link.md#cost).
