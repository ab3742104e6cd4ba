# One cut link got a live node benched

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** With several loops, a link was cut for 12 s, and then one of its ends died. Half of the buckets waited for it.

**Cause.** A bench needs a second node that misses the first. A sibling loop counted, though it has the same connection. A witness's word also never expired, and [a timeout passed for a death](silent-node-is-benched-after-4-s.md).

**Fix.** Only another process is a witness, and for 3 s. To wait for the table alone would have delayed every bench by about 2 s.

**Test.** `BenchEvidenceTest.aSiblingIsNoWitnessOfACutLink` failed without the fix. The tester's script passes.
