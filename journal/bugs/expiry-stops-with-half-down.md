# Expiry stands still while half of the members are down

**Group.** A clock was trusted.

**Found by** a model tester, on 0.3.0.

**How it showed.** With two nodes of four dead and all buckets serving, a rule deleted nothing that was written since.

**Cause.** The present was the median over all members, the dead ones with their last report.

**Fix.** `ClusterClock` takes the median of those that have reported lately. It needs two of them, so that a leader that hears only itself believes no
single clock.

**Test.** `SweepFaultsTest.keysExpireWhileHalfOfTheMembersAreDown`. Without the fix the keys stayed.

**Cost.** None.
