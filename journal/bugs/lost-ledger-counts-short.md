# A sweep gave a short count as exact after a bucket was lost

**Group.** A record was missing or forgotten.

**Found by** a model, in a run with a refill.

**How it showed.** The count lacked what the sweep had done in the lost bucket, and nothing said so.

**Cause.** Only a bucket's own ledger has its count. A survivor's ledger fits its keys, but a bucket with no survivor begins with none.

**Fix.** A sweep that was under way at such a recovery is marked as undercounted. Its command prints "at least", and `sweeps` a `+`. A rule's next pass is exact again.
A rule that is dropped during a pass, and a failed rewind, were marked already. Those counts stay lower bounds.

**Test.** `LostLedgerTest`, which failed without the fix.

**Cost.** A count that happens to be whole is called a lower bound too.
