# Opening a swept queue changed its number of rows

**Group.** A record was missing or forgotten.

**Found by** a model tester. An expiry rule took the number of a busy queue of 4 rows. A program opened it with no number, which stored 16, and all its workers were refused from then on.

**Cause.** The contents of a queue fit any larger number, so they can't tell the true one.

**Fix, tests and cost.** [No sweep deletes the number](add-across-purge-hides-items.md).
