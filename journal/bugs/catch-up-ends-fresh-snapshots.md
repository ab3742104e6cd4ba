# A standby that caught up dropped the snapshot that it had just shown

**Group.** A rule missed a path or another feature.

**Found by** a tester, a model, on real processes.

**How it showed.** The source was paused for longer than the retention time. Once the standby had caught up, a cursor of five seconds ago was too old.
The tester also saw that a standby took a hold between two of its snapshots, which no read can use.

**Cause.** Clean-up went up to the timestamp of one retention time ago, which lay between that snapshot and the next. Holds were not compared with the list of snapshots.

**Fix.** The oracle's leader remembers what was shown within the retention time, and clean-up waits for that. A new leader does not know it, so a failover just after a catch-up can still end such a cursor. Such a hold is refused.

**What failed.** Stopping at the last snapshot that was taken before that time. One that was taken just before a cut may become whole only after it.

**Tests.** In `StandbyFaultsTest`: `aSnapshotIsKeptForTheRetentionTimeAfterALongCut` and `itRefusesAHoldBetweenTwoSnapshots`.

**Cost.** After a catch-up, the old values stay for the retention time.
