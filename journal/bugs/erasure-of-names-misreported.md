# The erasure of row names was reported wrongly, in both directions

**Group.** A report or advice was wrong.

**Found by** a model tester, by reading.

**Cause.** The deadline began only when a name was removed from the index. But the collector can doubt 40,000 rows in a call, and only 2,048 are judged, which is about 10,000 a second at most. So after a very large deletion or move, names could wait for days while `status --check` passed.
And a node that rebuilt its index at a start, and found no row, never compacted it. Its erasure was then late until the next start.

**Fix.** A round of doubts that outlasts the deadline makes erasure late. The compaction no longer depends on the index being in use.

**Test.** `NameIndexTest.erasureIsLateWhileDoubtsHaveWaitedTooLong` and `aRebuildingThatFindsNoRowIsErasedLikeAnyOther`. Both failed without the fixes.

**Left.** Judging is no faster. By that arithmetic, a node can erase the names of some 400 million rows within the default day.
