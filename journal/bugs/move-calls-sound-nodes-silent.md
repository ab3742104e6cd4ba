# A move made nodes call sound ones silent

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** With no fault, 61 requests were refused for a third forward during drains.

**Cause.** A node ends its beats to one with which it shares no group any more. If that one shared it for longer, it told everybody that the first was silent, and requests went round a sound leader.

**Fix.** The last second's beats say that they are about to end.

**Test.** `BenchEvidenceTest.nodesThatShareNoGroupAnyMoreDoNotCallEachOtherSilent` saw four nodes accused without the fix. The tester's script gave no verdict in its one run since, as a node counted as down or slow on the busy machine. Third forwards had [another cause](last-forward-misses-leader.md) too.
