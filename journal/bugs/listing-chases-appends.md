# A listing chased a row's appends for ever

**Group.** Work starved, or waited in a circle.

**Found by** a model tester of [the bounds on pages](../bounded-work.md), on real nodes. No release had it.

**How it showed.** While a row gained 60,000 columns a second, a listing with no upper bound was still running after 40 s.

**Cause.** A page ended after 1,000 keys that were newer than its snapshot, or 1,024 in the leader's memory. With a round trip for each page, the listing was slower than the writers.

**Fix.** Only a key with several newer versions counts as a search, since one new version takes a single lookup. A page that waits for no lock passes 16 slices of memory.
So a page passes 10,000 appended keys, as in 0.5.0. Writers that are faster even than that can still outrun a listing.

**Test.** `BoundedWorkTest.aListingEndsInOnePageThoughAppendsAreUnderWay` and `KeptDeletionsTest.aPageOfAnOldSnapshotEndsAfterSoManySearchesOfHistories`. On real nodes the listing then took 8 s, in one run.

**Cost.** An older snapshot's page beside a large commit passes up to 16,384 locks, over a few turns.
