# `status` and `recover` named only each other, with five replicas

**Group.** A report or advice was wrong.

**Found by** a model tester, on 0.3.0.

**How it showed.** After a power loss, one node was dead and one had an empty disk. The three sound ones only needed trusting, and no command said so.

**Cause.** One blank replica was enough to withhold that advice.

**Fix.** `status` names `node trust` for the unproven replicas that are intact, whenever the intact ones are a majority. That is when `recover` finds
no loss.

**Test.** `DiagnosisTest.ofFiveReplicasTheIntactMajorityMayBeTrustedAndTheEmptyDiskNot` failed without the fix. The script now exits 0.

**Cost.** None.
