# `status` advised `node trust` while the control group was only electing

**Group.** A report or advice was wrong.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Six nodes restarted, one with an empty disk. For a moment `status` advised trusting two disks, though the cluster needed no help. Trust in an old disk loses commits.

**Cause.** It took a control group without a leader for one that can't confirm the table.

**Fix.** If the control group's voters that are up make a quorum, the groups that need its word are said to wait for its election.

**Test.** `DiagnosisTest.noTrustIsAdvisedForATableThatTheControlGroupIsAboutToConfirm`, which failed without the fix.

**Cost.** None.
