# A stopped standby kept its hold, and `status` gave wrong advice

**Group.** A report or advice was wrong.

**Found by** a model tester, by hand.

**How it showed.** A standby that stopped in its first copy held up its source's clean-up for 30 minutes, and was told to promote, which it can't.
After a recovery, `status` advised creating the feeds of backups and standbys again.

**Cause.** Only a promotion or `abandon` released the hold. The advice did not look at the snapshot, or at the feed's owner.

**Fix.** Each control leader of a stopped standby releases the hold once. The advice fits the case.

**Tests.** `StandbyFaultsTest.oneThatStopsInItsFirstCopyReleasesItsHoldAndIsNotToBePromoted` and `FeedHealthTest`.

**Cost.** None.
