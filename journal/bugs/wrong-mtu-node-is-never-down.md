# A control node with a wrong MTU stayed up

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** It was never replaced, and p99 was about 1.5 s.

**Cause.** The lost padding stalled its connection, so its control replica lost its leader. It then sent its report to itself, and took its own padding for a large packet.

**Fix.** A control replica with no leader asks another node for the padding.

**Test.** `BenchEvidenceTest.aControlReplicaWithNoLeaderDoesNotVouchForItsOwnHearing` fails with the plant `deaf-node-pads-for-itself`. The tester's script passes.
