# A small lock kept its whole log entry alive

**Group.** Memory or size had no bound.

**Found by** a model, while it fixed [the counting of locks](many-small-locks.md).

**How it showed.** One slow transaction of 400 small keys, beside a stream of values of 700 KB, ran a node out of heap.

**Cause.** A lock shared the bytes of its log entry, and so kept up to a megabyte of values that were long over.

**Fix.** `Locks.detach` copies a lock's bytes when it is applied, unless its value fills the entry. Consecutive locks share their primary.

**Test.** `FullHeapTest.aSmallLockDoesNotKeepTheLargeValuesOfItsLogEntry`. Without the fix the node ended.

**Cost.** One more copy of each written key and value on each replica. Not measured.
