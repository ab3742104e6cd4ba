# A fast clock on the oracle's leader shortened the retention time

**Group.** A clock was trusted.

## Found by

A model, by reading.

## How it showed

With the leader's clock at twice the speed, a snapshot of 50 s ago was too old under a retention time of 60 s.

## Cause

The oracle left only single jumps of 3 s or more out of a version's age.

## Fix

It now sums by how much its timestamps outrun the slower of its own clock and the middle one of those that it hears, and leaves that out too. The sum becomes a skip at a 64th of the retention time, which bounds their number.
The 10 s for which a report keeps an open snapshot go by the same steady time.

## Test

`NumbersAndClocksTest.aFastClockOnTheOraclesLeaderDoesNotShortenTheRetentionTime`, which was an expected failure. It now also requires the snapshot to expire.
In `OpenSnapshotsTest.aSnapshotLastsThoughTheOraclesClockRunsFast`, a client that was cut off for 7 s lost its snapshot.

That test passed by luck: it failed on 17 of 20 seeds. Between beats, the others' time goes on by this node's clock, and so runs ahead and falls back. `SteadyClock` counted each rise and no fall, and ran at 1.6 times the true speed.
A fall is now a debt of up to 2 s. The test passes on all 20 seeds, and `SteadyClockTest` has the case, with a plant.

## Cost

A leader that stalls keeps versions for that much longer. Clocks that are set back prolong open snapshots, holds and feeds by up to 2 s. Not measured.
