# A snapshot during a drop had the observer with part of its backlog

**Group.** A stale or partial view was trusted.

## Found by

A model, in a review.

## How it showed

One bucket had followed the drop before the snapshot, and another after it. The backup asked the second for the observers, so a restore defined the observer without the first one's notifications.
`pending(snapshot)` listed 4 notifications of 12.

## Cause

Each bucket stamps a drop with a timestamp of its own, and one bucket was taken to speak for all.

## Fix

Buckets say which observers they have dropped and defined since a snapshot. An observer is *torn* in it if one bucket had it, and another had dropped it. A backup leaves it out, as if the drop had been done.
`pending(snapshot)` throws at its first notification. It does not leave it out, since a definition that was under way at the snapshot and was dropped later looks the same.

The first fix compared only definitions, so the same observer defined once more hid the drop from a backup. One timestamp for all buckets lost: an early one would take notifications out of snapshots
that have been read, and after a late one the buckets that had followed the drop would lack those of later commits.

## Test

In `ShelfFaultsTest`: `aBackupOfASnapshotDuringADropHasNoObserverWithHalfABacklog`, `onlyASnapshotDuringADropIsTorn` and `aSnapshotIsTornBeforeTheLastBucketHearsOfTheDropButNotDuringADefinition`.
The last two replace a test that read the buckets' pages directly, and wanted all or none. They check the refusal in the engine, which `pending` passes on.

## Cost

A backup with observers, and `pending` for each observer that it meets, ask a few buckets and the control group, and every bucket if the observers have changed since or that group is silent. Not measured.
