# A dead node is not benched while the control group is lost too

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, in a recorded load on real processes, at 40ef9f77. Nothing was lost.

**How it showed.** Two nodes of four were killed, and they were the control group's majority. The buckets that had lost one replica benched nobody. A survivor's crash 20 s later made them wait, and `recover` stood still until the `node trust --all` that `status` advised.

**Cause,** by reading. A bench needs the table's word that the node is down, or another process's. A node gives none while most of its partners are silent, since it takes itself for cut off, even if their machines turn connections away.

**Fix.** Since [the release](../release.md), a refused connection is enough, as a wrong bench can be undone. **A crash beside it still waits** for the control group, and after its recovery for `node trust`. That is now a limit in the promises.

**Test.** `BenchEvidenceTest.aDeadNodeIsBenchedThoughTheControlGroupDiedWithIt` has the bench, and `RestartedPairTest` the wait.
