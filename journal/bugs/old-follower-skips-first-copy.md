# A dropped feed's follower acknowledged its successor

**Group.** Two cases were taken for one.

**Found by** a model tester. A follower hung while its feed was dropped and created again from 0. It woke and acknowledged, and the new reader got 0 of 100 keys.

**Cause.** An acknowledgement named its feed only by name. The guard compared where the reader had begun with the feed's position, which never refuses a reader that began at 0.

**Fix.** A feed records a timestamp from its creation. A batch's acknowledgement carries it, through `next()` too, and must match. A bare cursor must be later than it.

**Options that lost.** The table's version would do for batches, but a saved cursor can't be compared with it. A timestamp serves both, and also stops saved cursors from clients of 0.5.0.

**What was left.** A bare cursor passed if the drop and the creation both fell between a reader's question for the position and its snapshot. Since 0.7.0 [a cursor names its feed's creation](../feed-readers.md#cursors).
`test_a_batch_skips_nothing_of_a_feed_that_replaces_its_own_as_it_opens` forces that order. By reading, nobody is caught if a program of 0.5.0 creates both feeds from 0.

**Tests.** `FeedTest.aFeedThatIsCreatedAgainTakesNoWordOfItsEarlierReaders`, and its twin in `test_feeds.py`. Both failed without the fix.

**Cost.** Ten bytes for each feed in the table.
