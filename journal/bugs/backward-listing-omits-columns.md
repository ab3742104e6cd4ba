# A backward listing leaves live columns out

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on real nodes, after a bucket had moved away from a node and back.

**How it showed.** A backward listing in a new snapshot gave no column where 36 were in its range.

**Cause, fix and cost.** As for [overwritten values](backward-listing-gives-old-values.md). Here the version under pruning's tombstone had been cleared, so the iterator gave nothing for the key.

**Test.** `ReadsBesideErasureTest.pruningHidesNoColumnOfABucketThatHasComeBack`, which fails without the fix.
