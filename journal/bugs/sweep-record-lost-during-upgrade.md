# During an upgrade, a sweep's caller can lose its record

**Group.** Two releases met.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Eight threads ran deletions during an upgrade from 0.3.0. In three runs of eight, `Sweeps.run` threw "the cluster has no record of a sweep N", or "of job N any more", for a deletion that the cluster had accepted.

**Cause.** It is the rest of [an older bug](finished-sweep-refused.md). The table keeps four ended sweeps, and the control group keeps those that leave it only from feature level 4, since nodes of 0.3.0 can't store them.

**Still open.** No fix was tried. It needs several sweeps to end between two questions of a caller, and ends with the upgrade.

**Test.** `SweepRecordTest.soItIsDuringAnUpgrade` is expected to fail. The same steps pass at level 4.
