# An open batch's acknowledgement undid a feed's skip

**Group.** Two cases were taken for one.

**Found by** a model tester. `skipTo` promises that the changes never come. Beside a running reader they came all the same.

**Cause.** A skip looked like another reader's acknowledgement, so the batch that had missed it [moved the feed back](skip-ends-a-feeds-way-back.md).

**Fix.** From feature level 8, a skip says what it is, and the part never goes back beyond it. A follower's next batch begins there too. Keys that have changed since still come again after an overlap.

**Tests.** `FeedFaultsTest.noReaderMovesItBackOverASkip`, `FeedReadersTest.aSkipHoldsBesideAnOpenBatch`, and the same in `test_feeds.py`.

**Cost.** Nine bytes for each part that was skipped.
