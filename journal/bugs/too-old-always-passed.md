# The fault tests accepted "too old" anywhere

**Group.** The test was wrong.

## Found by

A model, by reading the tests.

## How it showed

Several bugs that ended open snapshots passed every run of the simulator and of `chaos`.

## Cause

Both counted that answer as an expected error, and few of their snapshots outlasted the retention time.

## Fix

In the simulator, `SnapshotPromise` fails a run if a new snapshot is too old within the retention time, or later while its client has been neither paused nor kept from the oracle.
In `chaos`, `Contact` does so if the client has had a timestamp in every 4 s. Some readers of both now linger.
Left out: runs with a restore or a recovery, snapshots at a given timestamp, and a retention time below 1.5 s, in which a snapshot's first report may come too late.

## Test

The plant `snapshot-is-not-reported` was caught by seed 809. No plant was tried on `chaos`.

## Cost

Simulated runs with a lingering reader are up to 15 s longer.
