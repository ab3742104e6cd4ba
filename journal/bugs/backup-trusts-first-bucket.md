# A backup had a new observer with a dropped one's notifications

**Group.** A stale or partial view was trusted.

**Found by** a model, while [fixing the same in `pending`](pending-misses-torn-snapshot.md).

**How it showed.** One bucket still had a dropped observer at the snapshot. The others had never heard of it, and had the next one of that name. The backup saved the new observer, and the first bucket's old notifications with it.

**Cause.** All buckets were asked only if the first to answer, or the control group, showed a change. Here neither did.

**Fix.** A backup with observers always asks all buckets, and leaves out an observer that they don't share. It reads each of them anyway, so the shortcut saved next to nothing.
With `--skip-unavailable` it goes by those that answer within 5 s.

**Test.** `ShelfFaultsTest.aSnapshotIsTornThoughTheFirstBucketToAnswerKnowsOfNoDrop` now also asks for a backup's observers, and failed without the fix.

**Not covered.** A bucket that misses those 5 s and then answers for its part was [fixed later](partial-backup-takes-namesake.md).
