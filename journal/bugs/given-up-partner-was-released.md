# A partner that was given up could be released, and commits were lost

**Group.** A quorum was miscounted.

**Found by** a model tester, who compared [the release](../release.md) with its model. That has no `node trust --lost`.

**How it showed.** In the simulator, A is benched, B is cut off, C restarts, and the control group is down. An operator gives B up, and A and C commit. Later one of them is emptied, the other is away, and B returns. A read then gave the value from before those commits.
`status` warns that a node which was given up must not return, but before the release this case waited.

**Cause.** A and C went on as an ordinary quorum, with no grant. B was still a proven one of a benched pair, so the control group released it, or the emptied C elected it. Only nodes that hear the operator's order can catch B, and the control group had not.

**Fix.** A replica that is elected without one of its pair claims its term before it leads. So `--lost` now waits for the control group, or for its recovery.

The model was not extended: the change only adds a wait and a grant.

**A second case.** At first that claim was refused if an earlier grant overruled the log, and the replica led all the same. If that grant was B's own, the loss remained.
In the simulator, B was cut off between its grant and the answer, and the rest went as above. B asked again, got its grant, and served the earlier value. The replicas then differed for good.
It showed whichever of A and C was emptied, but not when the control group heard the order. The claim now replaces any grant of an earlier term.

**What stays,** by reasoning only. The claim is still refused if B's term is not below the election's. But a majority entered B's term before its grant, so one of the voters is past it, and takes no entry of an earlier one.
That fails only if the operator has also vouched for an old copy of that voter's disk, which can lose commits by itself.

**Test.** `ReleaseFaultsTest.aPartnerThatWasGivenUpDoesNotGoOnBesideAnEmptiedDisk`, with the plant `giving-up-is-not-recorded`. `GivenUpGrantTest` has the second case.
