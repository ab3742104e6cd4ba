# A partner that was given up could be released, and commits were lost

**Found by** a model tester, who compared [the release](../release.md) with its model. That has no `node trust --lost`.

**How it showed.** In the simulator, A is benched, B is cut off, C restarts, and the control group is down. An operator gives B up, and A and C commit. Later one of them is emptied, the other is away, and B returns. A read then gave the value from before those commits.
`status` warns that a node which was given up must not return, but before the release this case waited.

**Cause.** A and C went on as an ordinary quorum, with no grant. B was still a proven one of a benched pair, so the control group released it, or the emptied C elected it. Only nodes that hear the operator's order can catch B, and the control group had not.

**Fix.** A replica that is elected without one of its pair claims its term before it leads. So `--lost` now waits for the control group, or for its recovery.

The model was not extended: the change only adds a wait and a grant.

**Still open.** It leads even if the claim is refused, or an unused grant of a dead node could never be overcome. If that grant is B's own, the loss remains.
In the simulator, B is cut off between its grant and the answer, and the rest goes as above. B asks again, gets its grant, and serves the earlier value. The replicas then differ for good.
It shows whichever of A and C is emptied. It did not show when the control group heard the order.

[A patch](given-up-partner-was-released.patch) lets that claim replace any grant of an earlier term. With it both cases pass, and so do `ReleaseTest`, `ReleaseFaultsTest` and `BenchFaultsTest`. No seeds were run, and the new grant does not keep the earlier one's holders.

**Test.** `ReleaseFaultsTest.aPartnerThatWasGivenUpDoesNotGoOnBesideAnEmptiedDisk`, with the plant `giving-up-is-not-recorded`. `GivenUpGrantTest` has the open case, and is expected to fail.
