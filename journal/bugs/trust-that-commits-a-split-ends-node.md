# `node trust` ended a node if it let a split commit

**Group.** Late, repeated or concurrent work.

**Found by** the simulator, with seed 6390 at 808f8ab1. It was not tried on real processes.

**How it showed.** All holders of a bucket had restarted with a split at the end of their logs. Trust in the leader's disk committed it, and the node ended with a `ConcurrentModificationException`.

**Cause.** The order walked the node's list of replicas, to which the split added its child. Two other walks had been guarded against that one by one.

**Fix.** That list may now grow during any walk. A copy on each write was rejected, since a start with many buckets would take quadratic time.

**Test.** `RegressionTest.trustThatCommitsASplitEndsNoNode` failed without the fix, with that exception.

**Cost.** None that was timed.
