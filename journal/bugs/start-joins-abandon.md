# `standby start` joined a standby that was being abandoned

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** It printed "abandoned" and exited with 0. The cluster then followed nothing.

**Cause.** Joining did not look at the job's phase.

**Fix.** The control group lets no other command join a restore or standby that is being undone.

**Test.** `RerunFaultsTest.nobodyJoinsARestoreThatIsBeingUndone`.

**Cost.** None.
