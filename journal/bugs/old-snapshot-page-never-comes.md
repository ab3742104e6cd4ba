# A page of an old snapshot never came

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** On an idle node, a listing or a scan asked for one page until it timed out. 10,000 adjacent keys had each been written over 100 times since the snapshot.

**Cause.** The page searched the histories of all those keys, which took over a second. Its result was dropped, and the next copy began anew.

**Fix.** A page ends after 1,000 such searches. A page that still takes long is [taken over by the next copy](crowd-of-listings-all-time-out.md).

**Test.** `KeptDeletionsTest.aPageOfAnOldSnapshotEndsAfterSoManySearchesOfHistories`. On a real node, the slowest read after 600 rounds of writes then took 1.5 s.

**Cost.** Up to ten times as many round trips where nearly all keys have been written several times since the snapshot.
