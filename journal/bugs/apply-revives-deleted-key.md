# `doubts apply` brought back a key that a finished deletion covered

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** An undecided write would have added a key. `delete` said that it had deleted 0 keys, and `doubts apply --all` then made the key appear.

**Cause.** The key had a mark and no version, so no page of the sweep had it.

**Fix.** [The same](expiry-drops-undecided-write.md) as for expiry. It holds for rewinds and dropped tables too, which have no test of it.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aDeletionTakesAKeyThatOnlyAnUndecidedWriteWouldAdd` failed without it.

**Cost.** A backfill also notifies of such a key.
