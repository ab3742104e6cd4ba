# A node that stopped rationing dropped the reads that were waiting

**Group.** A rule missed a path or another feature.

**Found by** a model tester. A few of 28,000 batch reads waited out their whole timeout on a nearly idle node.

**Cause.** `Shares` dropped a ration with wishes still in its line. Java sends a read again after a while, but Python does not while the node answers pings. The wishes' bytes leaked too.

**Fix.** A ration that ends grants all that wait. An idle account is not forgotten while its line has anybody.

**Test.** `SharesTest.thoseWhoWaitWhenARationEndsAreAnswered`. It failed without the fix.

**Cost.** None.
