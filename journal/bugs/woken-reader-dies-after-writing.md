# A feed's reader that woke, wrote and died left an older value for good

**Group.** Late, repeated or concurrent work.

**Found by** a model, by reasoning. The manual had it as a limit, and a model tester then showed it on real processes.

**Cause.** Only the woken reader's own close or acknowledgement made the feed go back.

**Fix.** The cluster [remembers open batches](../lost-batches.md), and goes back for one whose rows were taken once its reader has closed it or fallen silent. That entry also says what no fix can cover.

**Tests.** In `FeedFaultsTest`, `aBatchThatIsNeverClosedComesAgainAMinuteAfterItsRowsWereTaken` and `oneWhoseReaderWakesLaterComesAgainOnceThatFallsSilent`.

**Cost.** After a reader is killed, about a minute of its part's changes comes twice.
