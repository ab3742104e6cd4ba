# A promotion made a held snapshot too old

**Group.** A rule missed a path or another feature.

**Found by** a tester, a model, once, on real processes. The simulator shows it every time.

**Cause.** Each bucket raises its horizon as it opens. That keeps out writers that began at the standby's snapshot, and readers to whom an oracle with an old table still gives it for the present.

**Fix.** The job's record keeps the snapshots that were held at the promotion, and gets and scans at exactly those pass the horizon, unless something else has raised it.
If there are any, no bucket opens until the oracle has logged that it shows none. Without that wait, a new reader could have missed a commit.

**Tests.** In `StandbyFaultsTest`: `aHeldSnapshotOutlastsThePromotionForReadersOnly` and `noBucketOpensWhileTheOracleGivesAHeldSnapshotForThePresent`.

**Cost.** A promotion with holds waits for one more change of the table. `changes` from such a snapshot is still refused.
