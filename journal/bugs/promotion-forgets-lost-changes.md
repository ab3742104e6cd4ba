# After a promotion, the old source could not list what the standby never got

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** `changes --from` the promoted snapshot was too old at the source, once its retention time had passed.

**Cause.** The promotion dropped the feed that kept those changes, if it could reach the source.

**Fix.** A promotion leaves the feed.

**Test.** `StandbyFaultsTest.theOldSourceKeepsTheChangesThatAPromotedOneLacks`, which failed without the fix. An older test demanded that the feed go, and no longer does.

**Cost.** A source that lives on keeps the names of deleted keys for 7 days, and `revoke` there waits for that standby, until somebody drops the feed.
