# A snapshot that was too old stopped clean-up

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

A follower of changes was restarted every 5 s with a cursor that was too old. It was refused each time, and clean-up stood still.

## Cause

Opening a snapshot reported it, however old it was, and each report holds the fence for 10 to 20 s.

## Fix

The oracle's answers carry the fence. Both clients leave snapshots below it out of their reports, and `snapshotAt` learns the fence before it reports.
`lhstore changes` also checks that its cursor is of this history before it opens the snapshot, since a cursor from before a recovery may be above the fence.
It does the same for a cursor from before a restore.
Dropping such reports on the nodes lost: a client reports only its oldest snapshot, so that would drop the sound ones behind it.

## Test

`OpenSnapshotsTest.aSnapshotThatIsTooOldHoldsNothingBack`, where the safe point stood still without the fix, and `aSnapshotThatIsTooOldHidesNoSoundOne`.
`RefusedFollowerTest` has the other history and the restore, and both timed out without the fix. In Python, `test_a_snapshot_below_the_fence_is_never_reported`.

## Cost

Opening a snapshot at a given timestamp takes one more round trip to the oracle. An answer with timestamps has 10 more bytes. Clients of 0.3.0 still hold clean-up back in this way.
