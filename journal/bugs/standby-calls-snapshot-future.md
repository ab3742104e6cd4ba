# A standby's gateway called its own snapshot one of the future

**Group.** A report or advice was wrong.

**Found by** a model tester, on real processes.

**How it showed.** A commit at a standby's gateway got 400, "the snapshot is in the future", in place of the 403 that names the standby.

**Cause.** `DetachedCommit` took its start to be above every snapshot. A standby gives each start the snapshot that it shows.

**Fix.** An equal one passes. Nothing can have changed between the two, so it goes straight to the prewrite, which the standby refuses. The test then failed now and then: with an earlier snapshot, the commit's rechecks waited for their whole timeout. A standby now refuses those as it does prewrites.

**Test.** `StandbyTest.itTakesOverFromASourceWithOtherCertificates`, once the source is down.
