# A recovery makes commits in flight unknown, on sound buckets too

**Group.** A rule missed a path or another feature.

**Found by** a model tester, before 0.4.0.

**How it shows.** Python's commits that were in flight when the store heard of a recovery ended as unknown within 0.5 s, of a timeout of 60 s.
Their bucket had lost nothing, and `store.outcome` then answered. No answer was wrong. Java's direct commits do the same.

**Cause.** A client sends nothing more for a transaction of an ended generation. Python's `Cluster.commit` asks for the outcome only in that generation,
and Java's `Commit.decide` takes the `Voided` answer as unknown.

**Fix.** A generation says whether its recovery kept the oracle. If so, both clients ask the primary in the new generation.

Two oracles can give one start to two transactions, so after a rebuilt oracle the commit stayed unknown at first. From feature level 6 on, [the primary refuses such a start](handle-names-another-transaction.md), and clients ask after any recovery.

**Test.** `GenerationFaultsTest.aCommitInFlightOnASoundBucketLearnsItsOutcome`, `RecoveredOutcomeFaultsTest.aCommitInFlightOnASoundBucketLearnsItsOutcomeThoughTheOracleIsRebuilt`, and Python's `test_a_commit_in_flight_outlasts_a_recovery`.

**Cost.** A commit whose primary's bucket is lost waits for its rebuilding, within its timeout, before it ends as unknown.
