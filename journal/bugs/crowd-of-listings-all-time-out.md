# A crowd of listings all timed out

**Group.** Retries added to the load.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** 300 listings of 0.15 s each all failed after 30 s. For 105 s more, the node answered no listing at all.

**Cause.** A node sends a request back after a second, but its read stayed in the queue, and each copy added another. Once the queue was a second long, every result was for a request that had gone.

**Fix.** The next copy takes the read over, with its place in the queue (`SlowReads`). If none comes within a second, the read is dropped before it begins. [The design](../bounded-work.md).

**Test.** `BoundedWorkTest.aListingThatTakesSecondsEnds` and `aReadThatNobodyWaitsForIsDropped`. On a real node all 300 then ended in 5 s.

**Cost.** A few small objects for each read that goes to the disk, and up to `batch-bytes` and one value for results that wait for a copy.
