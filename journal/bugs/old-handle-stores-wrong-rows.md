# An old user stored an index's former number of rows

**Group.** A record was missing or forgotten.

**Found by** a model tester. An index of 16 rows was purged, and created again with 64. An expiry rule took that number, and a process that still had the index open with 16 wrote a term. Readers then listed 21 of 100 terms.

**Cause.** A writer that finds no number stores its own.

**Fix, tests and cost.** [No sweep deletes the number](add-across-purge-hides-items.md), so the old writer finds 64 and is refused.
