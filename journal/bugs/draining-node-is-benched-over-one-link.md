# One cut link got a draining node benched

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** The link's other end then died, and some buckets waited for it.

**Cause.** The table had one state for a node, so a draining one was never down. The bench took draining for down.

**Fix.** From feature level 6 the table says separately whether a draining node is silent.

**Test.** `BenchEvidenceTest.aDrainingNodeIsBenchedOnlyOnceItIsDown` failed without the fix. The tester's script passes.
