# An expiry rule hid an index's terms

**Group.** A rule missed a path or another feature.

**Found by** a model tester. Under `expire set --row-prefix 'recent#'`, a new worker found 59 of 200 fresh terms of an index of 64 rows.

**Cause.** The number of rows is written once, so it always expired, and the next opener made it anew with 16.

**Fix, tests and cost.** Those of [the purged queue](purged-queue-hides-items.md). Since then, [no sweep deletes the number](add-across-purge-hides-items.md).
