# An upgrade forgets an unfinished recovery

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** After an interrupted `recover --backup` of 0.2.0 and an upgrade, the cluster was healthy, and a scan gave 75,051 of 100,000 keys. Nothing could fill the rest.

**Cause.** 0.2.0 rebuilds a bucket that has no survivor as an empty one, and serves it. Which ranges were still to be filled was only in the command's memory.

**Fix.** Some evidence is left. A bucket that 0.2.0 rebuilt has a `doubt` and no `horizon`, and its `newest` is 0 until something is loaded or written. From level 4, such a bucket
logs that it awaits its data, so `recover --backup` fills it and `--open-empty` opens it.

No fix is possible once the bucket has had one load or write. In 0.2.0's `Rebuilder`, an empty bucket and a survivor get the same `doubt` and `fence`. Its `RestoreJob.refill` sets no
mark, and records no part as done. So a bucket that was filled in part is stored just as one that was filled whole from a backup with fewer keys, and one that was written to just as one
that the operator chose to leave empty.

**Test.** `UnfinishedWorkTest.aBucketThatARecoveryLeftEmptyAwaitsItsData`, on a folder that 0.2.0 recovered. Without the fix `status` named no lost range.

**Cost.** A bucket that 0.2.0 rebuilt, and that is rightly empty and was never written to, is unavailable from the upgrade's end until `recover --open-empty`. No format changes.
