# A slow copy left a small group on a bench for good

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, before the release of 0.6.0.

**How it showed.** With `--replicas 1` and no fault, the cluster stayed unhealthy after a node was added: its moved buckets had "a replica benched". They served.

**Cause.** A learner that waited for its snapshot counted as away, for being empty. One or two voters are a bare majority, so they became a pair. No voter was benched, so none could return and end that.

**Fix.** Only a voter that is away begins a bench, and a bench that leaves out no voter ends.

**Test.** `MoveVotesFaultsTest.aSlowCopyBenchesNothing` failed without the fix. The end of such a bench has no test.

**Cost.** None.
