# `node trust --all` missed a group with shared votes

**Group.** A quorum was miscounted.

**Found by** a model tester, soon after [moves began to share votes](../shared-votes.md).

**How it showed.** All nodes lost power as the oracle moved to three control nodes, and one never returned. `status` said "electing a leader", and `node trust --all` did not help.

**Cause.** Four restarted voters of five looked like enough. They had two votes of three.

**Fix.** The advice counts votes. A random run had led to that change just before the report.

**Test.** `DiagnosisTest.fourRestartedVotersWithTwoVotesWaitForTrust`, written after the fix.

**Cost.** None.
