# A clean restart just after a death stopped every commit

**Group.** A rule missed a path or another feature.

**Found by** a script on six real nodes in three zones, which kills a zone and restarts the oracle's leader as soon as a write succeeds.

**Cause.** A bench begins 3 s after a process has ended. The restart came sooner, so the oracle was left with two proven voters of five and waited for `node trust`.
`lhstore chaos` and the simulator's scripts had always waited for the bench first.

**Fix.** A node that stops cleanly [stays until the bench is committed](../benching.md#a-clean-stop), for 5 s at most.

**Test.** `BenchFaultsTest.aNodeStopsCleanlyRightAfterAnotherIsLost` failed without the fix, after a reset and after silence. Half of the restarts beside a dead node in `chaos` now come at once.

**A sibling.** The fourth such restart in `chaos` left one bucket without a leader. Its learner had caught up 60 ms before the node stopped. The log had left out the steps, and we infer that the promotion ended the bench just then.
Moves now wait while a voter is stopping. `aMoveLeavesTheBenchAloneWhileOneOfThePairIsStopping` checks that, and not the race itself. That [was not enough](move-meets-restart-beside-dead.md).

**Not covered.** A crash in those 3 s.
