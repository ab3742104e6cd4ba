# A benched node's return did not end the wait for it

**Group.** A quorum was miscounted.

**Open** for the groups that [nobody can release](../release.md#the-control-group-and-the-oracle), as on three nodes. But `status` and the manual now say what ends the wait. **Found by** a model tester, on real processes, at 821164de. Nothing was lost.

**How it showed.** A was dead and benched, and B returned empty. The manual said "waits for A", and `status` said to start A. After that start the buckets still waited, now for `node trust`. 0.5.0 served.

**Cause.** A pair with an empty disk needs an ordinary quorum too. Since [an emptied replica counts as down](one-old-and-one-empty-disk-lose-commits.md), a restarted A and a proven C are none.

**Tried.** Let a benched pair with a proven member serve once all voters answer. That ends the wait, but loses a commit in the simulator:

1. A is benched, and C is cut off.
2. A second process starts as C, on a copy of its disk, and commits x with B.
3. That process goes, B returns empty, A restarts, and the first process is in reach again. It still takes itself for proven, and is elected without x.

The nodes see the same as in the tester's run, but for a gap in C's links. So the rule stays. It was a thin guard, and the wait now also needs [a word on C](twin-serves-with-emptied-partner.md).

**Fix of the advice.** While A is down, `status` says that a start alone will not do. On three and on five real nodes, the start and then the `node trust` that it named gave a healthy cluster with every row. With A gone for good, so did the command that `recover` named, but for the missing replicas.

**Tests.** `BenchFaultsTest.aBenchedNodeThatRestartsEndsTheWaitOfAnEmptiedOneOfThePair` is expected to fail. `statusSaysFromTheStartWhatAnEmptiedOneOfThePairWaitsFor` failed without the new advice.
`TwinFaultsTest.norWithAnEmptiedPartnerAndABenchedNodeThatRestarted` failed with the wider rule.

**Cost.** An operator's command, where 0.5.0 needed none.
