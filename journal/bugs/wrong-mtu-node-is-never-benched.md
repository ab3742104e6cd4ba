# A node with a wrong MTU was never benched

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** A clean restart of another node then stopped all buckets.

**Cause.** Its small beats and answers arrived, so it never looked silent. But it could take no entries, so the restarted node was never proven.

**Fix.** Its beats say that no large packet reaches it. After 3 s of that, and once the table calls it down, it is benched until they say otherwise. The table alone would not do: it also calls a node down that has just returned.

**Test.** `BenchEvidenceTest.anotherMayRestartBesideANodeThatReceivesNoLargeFrame` fails with the plant `bench-spares-deaf-node`. The tester's script passes.
