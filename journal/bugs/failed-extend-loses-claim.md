# `DueQueue.extend` threw after it had committed, and the claim was lost

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, with a node that stalled twice. `extend` threw `UnavailableException`, which promises that nothing has committed. The old claim no longer held, and nobody had the new one.

**Cause.** It came with the renewal of leases that a slow commit has used up. If that second transaction failed, the first one's result was dropped.

**Fix,** in both languages, and for `claim` too: if a renewal surely did not commit, the call returns the lease that did.

**Tests.** `LeasesTest.aRenewalThatDidNotCommitLeavesTheLeaseThatDid`, and its twin in `test_failed_calls.py`. Both failed without the fix.

**Cost.** Such a lease may be short or over. `leaseEnd` tells.
