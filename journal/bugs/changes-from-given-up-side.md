# `changes` went on from a timestamp of nodes that were given up

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

A reader copied from the side of a partition that a recovery gave up, and saved the bare timestamp. The recovered cluster gave it "0 changed, complete".

## Cause

Both sides issue the same timestamps for other data, and only a cursor was checked.

## Fix

A cluster that was ever recovered takes a bare timestamp only if one of its holds has it, or if it is no older than the first that the same store was issued
in this generation, and above all from earlier ones. A command's store is new, so it needs a hold, a cursor or a time.

Refusing only what is older than the recovery is not enough: the other side may go on for any time. Putting the generation into a timestamp's low bits lost:
the given-up oracle may run 0.3.0, and a time that is turned into a timestamp has none. A bare timestamp of an altogether different cluster still names this
cluster's snapshot at that time. Nothing in the number tells them apart, and refusing all would break every script that saves one.

## Test

`RecoverCommandTest.emptiedDisksMakeTheClusterWaitUntilItIsRecoveredWhole`, for the command and for Java. Without the check, the command said "0 changed, complete".

## Cost

In a recovered cluster, a reader that saves bare timestamps and holds none of them must change to cursors. The check is in the clients, so those of 0.3.0 lack it.
