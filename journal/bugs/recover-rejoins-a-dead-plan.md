# `recover` kept joining a plan that could not end

**Group.** A stale or partial view was trusted.

## Found by

Seed 1212 of the simulator, on 10430fe0.

## How it showed

The recovery stood still at its sealing, however often the command was run.

## Cause

A bucket had no survivor, and the rebuilt control group's table showed later voters for it than the plan did. Its host takes that for a sign of life, and rightly does nothing. But the command took the old plan to be still good, and only waited again.

## Fix

Such a plan is made anew. The first run still exits with 3 and says to run it again.

## Test

`LossesTest.aPlanIsMadeAgainIfTheTableShowsLaterVotersOfABucketWithNoSurvivor` failed without the fix. The seed passes on 10430fe0 with the fix added.

## Cost

None.
