# A skip told a reader that was under way to drop its feed

**Group.** A rule missed a path or another feature.

**Found by** a model tester, before release. Seconds after `skip_to`, or after an acknowledgement of 0.6.0's client, a reader's earlier cursor got "too old: another reader has long passed them", with the advice to start with an empty copy.

**Cause.** A feed kept deletions for an hour behind its readers only if the acknowledgement named a reader. That spares the feeds of standbys and backups, but these two name none either.

**Fix.** It also does so while some of its rows are leased, or were last acknowledged by a named reader. The late reader then moves the feed back, but [no longer over a skip](open-batch-undoes-skip.md).

**Test.** `FeedFaultsTest#anOlderClientLeavesAWayBackForAReaderThatIsUnderWay`.
