# A feed's woken reader ran beside its spare, and the copy kept an older value

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes, in Python and Java.

**How it showed.** A reader was paused while the answer to its `read` was on the way. A spare took over. The first woke, took a newer snapshot, wrote it and acknowledged. The spare then wrote its older value, and closed its batch after an error. The key never came again.

**Cause.** The clients counted a lease from when they read the grant. And the cluster told the spare that its lease was unbroken, though another reader had acknowledged its rows.

**Fix.** A lease counts from before it was asked for. A batch that another has acknowledged over is told so. The cluster also [delivers a lost batch again](../lost-batches.md) by itself, which covers a suspended machine's clock and the clients of 0.7.0.

**Tests.** `test_a_lease_counts_from_when_it_was_asked_for` in `test_feeds.py`, and in `FeedFaultsTest`, `aBatchThatAnotherHasAcknowledgedOverIsToldSoThoughItHadTheLease` and `oneThatIsClosedComesAgainFromBeforeThePause`. Java's is `FeedReadersTest.aLeaseCountsFromWhenItWasAskedFor`.

**Cost.** A reader that has waited over 9 s for its rows asks once more before its first change.
