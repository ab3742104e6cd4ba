# A full node that restarted was never proven

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** When another node died later, their buckets had no leader, though the full one had room for what it had missed.

**Cause.** A full follower is sent no entries while the others suffice, so it never got the marker of its start.

**Fix.** One that has restarted catches up from the log as far as it has room. One that needs a snapshot, or more room, still stays unproven.

**Test.** `BenchEvidenceTest.aFullNodeThatRestartsIsProvenBeforeItIsNeeded` fails with the plant `full-node-stays-unproven`, at the proof. The simulator's small bucket served even without it. The tester's script passes.

**Cost.** Such a restart can use half of the disk's reserve.
