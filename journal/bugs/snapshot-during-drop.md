# A backup of a snapshot during a drop had the observer with part of its backlog

## Found by

A model, in a review.

## How it showed

One bucket had followed the drop before the snapshot, and another after it. The backup asked the second for the observers, so a restore defined the observer without the first one's notifications.

## Cause

Each bucket stamps a drop with a timestamp of its own, and one bucket was taken to speak for all.

## Fix

If the confirmed table lacks one of those observers, or does not answer, every bucket must vouch for it. Otherwise the backup leaves it out, as if the drop had been done. `pending(snapshot)` itself still lists what each bucket had.

One timestamp for all buckets lost: an early one would take notifications out of snapshots that have been read, and after a late one the buckets that had followed the drop would lack those of later commits.

## Test

`ShelfFaultsTest.aBackupOfASnapshotDuringADropHasNoObserverWithHalfABacklog` had the observer without the fix. It replaces a test that would have accepted the observer with no backlog at all.
`aSnapshotDuringADropHasAllOfTheBacklogOrNone` is expected to fail: `pending(snapshot)` lists 4 notifications of 12.

## Cost

A backup with observers asks the control group once more, and every bucket if one was dropped since or that group is silent. Not measured.
