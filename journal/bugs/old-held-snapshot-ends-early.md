# A snapshot at an old hold ended with the hold

**Group.** A deadline was missing or wrong.

## Found by

A model tester, on 0.3.0.

## How it showed

With a limit of 40 s in place of 6 hours, a snapshot at a hold of 45 s was too old a second after the hold ended, having been open for 6 s. With a retention time above the limit, open snapshots kept nothing at all.

## Cause

The oracle counted the limit from the snapshot's timestamp.

## Fix

The oracle notes how far back a snapshot could be opened, by the retention time and the holds, for each sixteenth of the limit. It honours a snapshot until the limit has passed
since it could last have been opened. The notes go with the ceiling, so a failover neither ends nor restarts the count.

Having clients send the time of opening lost: they report only their oldest snapshot, so each client and relay would need the rule, and those of 0.3.0 would stay wrong.

## Test

`OpenSnapshotsTest.theLimitOfASnapshot...`: at an old hold, the same with a failover, and within a long retention time. All three were too old without the fix. They also require clean-up to go on after the limit.

## Cost

A forgotten snapshot keeps old versions for longer: the limit, plus the retention time, plus up to a sixteenth of the limit. From feature level 4, each ceiling in the log takes about 350 bytes more.
