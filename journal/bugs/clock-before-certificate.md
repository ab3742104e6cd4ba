# A clock before the certificates' start left buckets without leaders

**Group.** A quorum was miscounted.

**Found** once, with no script. A model then tried it on three real processes, with one clock three days behind, once each way.

**How it shows.** That node refuses every certificate, so it is silent, and the others serve. They also served when one of them was killed and started 25 s later.
If that came a second after the first node's start, all groups waited until its clock was put right, and `status` named the restart rule.

**Cause.** It is [a restart before the bench](../old-copies.md#what-no-rule-can-do). Whether the first sighting had such a restart is not known.

**Still open,** as that known issue.

**Test.** `LostNodesIssuesTest.aBucketServesAfterARestartBeforeASilentReplicaIsBenched` is expected to fail.
