# A cut between two zones stopped an observer's workers

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on real processes, during work on 0.4.0.

## How it showed

With six nodes in three zones and two of those cut apart, four of eight workers never got a notification from the other side, though their stores read and wrote every key.

## Cause

A worker asks a node that it can't reach by way of another. Every call began with the same two, and ended before it could try a third. If both were on the worker's side, that never changed.

## Fix

The store keeps the way that last worked for each such node. When that fails, it picks another at random, since neighbours in the table are often in one zone.

## Test

`ObserverFaultsTest.evenIfMostOfTheNodesThatItReachesAreCutOffFromThatOneToo`, which fails without the fix.

## Cost

Each way that does not work takes 2.4 s to rule out.
