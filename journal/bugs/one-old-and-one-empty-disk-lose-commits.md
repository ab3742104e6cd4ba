# One old disk and one empty disk lost a commit

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** A was down while B and C committed a write. B came back empty, C with an old copy, and A with its own disk. The bucket served the older value, and `status --check` passed.

**Cause.** The [third kind of quorum](../lost-majorities.md): all voters answer, and a majority is not emptied. It took the emptied replica as proof that nobody was missing, but what that replica had held was missing.
Neither the model's searches nor the simulators had combined an old disk with an emptied one among three voters. With both, the model fails in under a second.

**Fix.** That kind of quorum is gone: an emptied replica counts as down. Its answers also carry a condition that no configuration meets, so a leader of 0.5.0 does not count them either.
An emptied node of 0.5.0 under a leader of 0.5.0 still does. The standing "adrift", and an emptied node's need for a confirmed table, went with it.

So that the others may still restart during a long refill, the leader benches a voter that has been saying for half an election time that it is emptied. A bench now ends at the returning replica's first intact answer, not at its node's first beat.

| tried | result |
|---|---|
| Bench at the first emptied answer | A late answer of a replica that had since been proven began a needless bench, which a crash then stopped (`aCopyFromBetweenTwoStepsOfARepairServesNothing`). |
| Keep emptied replicas from campaigning | By reasoning: one of a pair may have the longest log, and nobody else can then be elected. |

**Checks.** The model of the rule, with one old disk and any emptied ones: no violation in 199 million states from an open group, 111 million from a benched one, and three million random runs with moves and five voters.

**Tests.** `BenchingTest.anEmptiedVoterCompletesNoQuorumForAnOldDiskAndOneThatLags`, `LostMajorityFaultsTest.emptiedDisksCompleteNoQuorumForAnOldOne` and `BenchFaultsTest.theOthersMayRestartWhileAnEmptiedDiskIsFilled`.
The random runs of one group and of whole clusters now put an old disk beside emptied ones. The planted bug is `emptied-completes-quorum`.

**Cost.** After a power loss that also empties a disk, that node's buckets wait for `node trust --all`, as only the control group did before. The nodes see just what they saw in this bug, so no rule can serve there.
A bench ends one round trip later.
