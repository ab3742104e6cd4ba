# A recovery's marks copied the locks, and ended a small node

**Group.** Memory or size had no bound.

**Found by** `FullHeapTest.aBucketIsRebuiltWithTheLargestTransactionsLocks`, before any release.

**How it showed.** A node of 512 MiB ran out of heap seconds after it had rebuilt a bucket with 100,000 undecided locks.

**Cause.** Each such lock gets a mark that keeps its write. The leader proposed all marks at once, each with its key and value. A heap dump had the locks' 64 MB of values, and 67 log entries of 1 MB beside them.
Applying those would have made another copy, and so would loading an image with both. Footprints, links and the take-over in slices were suspected, but took no notable room in the dump.

**Fix.** While its lock is held, a mark is logged and saved as the lock's number, and shares the lock's key and value in memory. Marks are also read from an image and sent in a snapshot one at a time, as locks are.
Pacing the proposals would not have done: all marks must be there before the first rollback, so the copies would still have met.

**That was not all.** The test then still failed in CI, and in 2 of 4 runs side by side. Each of these was a cause, or brought the heap close:

| cause | seen as | fix |
|---|---|---|
| A restart copied a bucket's checkpoint onto the heap before it decoded it. With marks, the locks no longer fitted twice. | A node that never started, at 194 of 201 MB | It is decoded where it lies. |
| The rebuilding encoded a full copy of the locks. | A peak of 184 MB, now about 124 | The encoding shares their values. |
| The new comparison of keys made four buffers whenever the compiler did not remove them: 11 KB of garbage for each mark. | One turn of over 8 s, with 20 full collections, in about half of the runs | Keys of up to 128 bytes are compared byte by byte again. |

The first guess at that turn was the command for each mark. They now go 1,024 at a time, but the collections stayed.

**Test.** That one, which now also [expects the refusal](../changed-tests.md#a-lock-that-no-survivor-can-decide), and `MarksOfLocksTest`.

**Left.** After the rollback, the marks keep the writes, and no limit counts them. A second recovery that marks locks which the first had rolled back saves those values twice.
