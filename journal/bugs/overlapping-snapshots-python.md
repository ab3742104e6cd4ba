# Open snapshots became too old in Python

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** With overlapping snapshots that outlasted the retention time, up to two thirds failed with no fault.

**Cause.** The oldest snapshot was reported only if it was the same at two ticks. Siblings: `snapshot(at=)` returned before any report, a snapshot
that was already too old hid all later ones, and an unexpected exception ended the reports for good.

**Fix.** `OpenSnapshots` reports at least every 2 s, and survives any exception. `snapshot(at=)` reports before it returns. A snapshot that a read
finds too old leaves the set.

**Test.** `python/tests/test_hangs.py`, four tests from `test_the_oldest_snapshot_is_reported_though_it_changes_all_the_time` on. All failed without
the fix. Both scripts now exit 0.

**Cost.** One more round trip in `snapshot(at=)`.
