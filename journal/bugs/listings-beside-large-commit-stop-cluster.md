# Listings beside a large commit stopped the cluster

**Group.** Memory or size had no bound.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** 64 threads listed a row's first ten columns while one transaction wrote 100,000 to it. The commit failed, a node was called down, and updates of other rows waited 12 to 43 s.

**Cause.** Each listing passed all the row's locks on the node's loop, whatever its limit and bounds, and again after each wait. [The earlier fix](listings-pass-all-locks.md) helped only listings of other rows.

**Fix.** `PageLocks` looks only within the page's bounds. A listing's page ends with the first slice of 1,024 keys in memory for which it waits, or else [after 16](listing-chases-appends.md), and names the key to go on from, as any short page does.
Scans and turns on whole rows go slice by slice, and after a wait they go on where they were. A dead writer's locks are settled in slices too. [The design](../bounded-work.md).

**Test.** `BoundedWorkTest.aListingPassesOnlyTheLocksNearItsPage`. In two runs on crowded cores, the commit then took 4.0 and 7.6 s, and the slowest other update 1.2 and 4.5 s.

**Cost.** Beside such a commit, a listing takes a round trip for each 1,024 locks that it waits for.
