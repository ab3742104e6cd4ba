# A backfill of a combiner deletes users' keys

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** `observers backfill sums --column-prefix from:` made the fold delete the keys with empty values, 100 of 200, and fail for ever on
the others.

**Cause.** The fold listed and deleted under any key that it was told of.

**Fix.** `Combiner.run` ignores a key whose row is not one of its own queues. To refuse the backfill lost: the cluster does not know which observers
are combiners, and a trigger may name any key too. A worker that still runs the 0.3.0 client keeps the bug.

**Test.** `WholeOrNothingTest.aBackfillOfACombinerLeavesOtherKeysAlone`. Without the fix the key was gone.

**Cost.** None.
