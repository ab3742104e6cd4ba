# A hold outlasted its time while the control group kept changing its leader

**Group.** A record was missing or forgotten.

## Found by

A model tester, on 0.3.0.

## How it showed

A hold of 20 s was still there after 100 s, with a new leader about every 10 s.

## Cause

The time that was left went into the table every 10 s, and each leader began from there. Maintenance did the same in steps of 5 s.

## Fix

Both now write it after an eighth of the leader's tenure so far, between 0.25 and 5 s.

## Test

`OpenSnapshotsTest.holdsAndMaintenanceEndThoughTheControlGroupKeepsChangingItsLeader`. Without the fix the hold had all of its time left after eight leaders.

## Cost

While there is a hold, a new leader writes about 30 versions of the table in its first 40 s, and then one every 5 s instead of every 10 s.
