# Upgraded folders that were swapped deleted their replicas

**Group.** Two cases were taken for one.

## Found by

A model tester, on 0.3.0.

## How it showed

Six nodes of 0.1.0 were upgraded, stopped before their first checkpoint, and started on each other's folders. None was refused. They
deleted up to 34 replicas, and with the folders back up to 2,537 of 5,000 keys were gone.

## Cause

An upgrade appends the folder's owner to the log, so it follows the first table. At a replay that table gave the node its id by address,
and the owner was then taken without a check.

## Fix

`Ownership.restore` checks the owner against the address whenever the node already has an id. That is during the replay, before any tick
can delete a replica.

## Test

`IdentityTest.soIsOneThatWasGivenItsOwnerByAnUpgrade` starts each of six such folders at each other address. Without the fix they started.

## Cost

None.
