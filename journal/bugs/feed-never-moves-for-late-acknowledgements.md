# A feed never moved for a program that acknowledged one batch late

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, before release. A Python loop read a batch, closed it, and then acknowledged the cursor of the one before. With 0.6.0's client its batches had 1, 2, 2, 2, 2, 2, 2 and 2 changes. Now they had 1, 2, 2, 3, 4, 5, 6 and 7, and no call failed. After seven days the feed would have ended.

**Cause.** Each `read` is another reader. Every batch was opened before the last one's acknowledgement, so every acknowledgement was an overlap, and those could only move back.

**Fix.** An overlap is safe up to the earliest snapshot of all who took part. The leader remembers a feed's last 8,192 acknowledgements, and moves the position there. If it lacks one, as after a failover, it only moves back, as before.
One name for all of a `Store`'s readers was not built: two threads that apply their batches after closing them would pass for one reader.

**Tests.** `FeedFaultsTest#itFollowsAProgramThatAcknowledgesEachBatchOnlyAfterReadingMore`, and the seeds' paused readers, with the plant `feed-overlap-goes-to-latest`.
