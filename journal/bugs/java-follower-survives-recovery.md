# A Java follower went on across a recovery

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

Twelve followers of a busy `Store` kept their earlier snapshots open on the side that was given up. Four then read changes from the recovered cluster with no error.

## Cause

Each engine voids only its own open snapshots, and the two snapshots can be on different engines.

## Fix

`KnownCluster`, which all engines share, knows which timestamps each generation issued to the store. See [the general rule](changes-from-given-up-side.md).
The earlier snapshot need not be open any more.

## Test

`KnownClusterTest.noTimestampOfAnEndedGenerationPassesForALaterOnes`, which is of new methods, and `RecoverCommandTest`.

## Cost

One lock for each batch of timestamps. Not measured.
