# The outcome of a commit with a trigger was forgotten after the retention time

**Group.** A rule missed a path or another feature.

**Found by** a model that read the commit path, and showed it on a real node. A transaction wrote a page under a long URL, triggered an observer for its host, and ended as unknown. After 63 s, `outcome` said "too old" for 53 handles of 53, which should last 15 minutes longer.

**Cause.** Buckets keep no outcomes at observers' keys, on the guess that only observers' runs have such primaries. But both clients chose the shortest key, which can be a trigger.

**Fix.** `KeyKind.keepsOutcome` says it once, for buckets and for the Java client's choice. No client chooses a trigger, and a commit of nothing else gets a stand-in. To keep outcomes at triggers lost: all replicas must make the same pages, so it would need a feature level in the log, and not help during an upgrade. Clients of 0.7.0 so keep the bug.

**Tests.** `CommitTest.aTriggerIsNeverThePrimarySinceItsOutcomeWouldBeForgotten`, and the same in `test_calls.py`.

**Cost.** One more lock for a transaction that only triggers.
