# Open snapshots became too old while older ones kept closing

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

A `Store` opened 1,000 snapshots and worked through them, oldest first. Three quarters were too old while open.

## Cause

The client reported its oldest snapshot only if that was the same at two checks, 100 ms apart, or if it asked for a timestamp anyway.

## Fix

It reports whenever some snapshot has lasted from one check to the next, unless a report of the last 2 s covers it.

## Test

`OpenSnapshotsTest.snapshotsLastWhileOlderOnesKeepClosing`. Without the fix a read was too old.

## Cost

None: a busy client sends fewer reports than before. Clients of 0.3.0 keep the bug.
