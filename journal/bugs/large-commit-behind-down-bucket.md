# Large commits to a bucket that was down held up those to sound buckets

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on ad753a2c.

**How it showed.** 32 threads wrote 8 MiB to a bucket without a majority. A commit of 1.5 MiB to a sound bucket took 28 s, or timed out.

**Cause.** The fix for [many large commits](many-large-commits-time-out.md) had one queue, and each doomed commit took the window for 3 s.

**Fix.** Commits whose primary's bucket has one that stands still get a window of their own.

**Test.** `LargeCommitsTest.aQueueForABucketThatStandsStillHoldsUpNoOtherBucket` was written with the fix.

**Cost.** Up to twice the bytes are under way. The first stuck commits still hold the others up once, and so do those that are stuck at another bucket
than their primary's.
