# A bucket with the most locks kept changing its leader after a power loss

**Open.** **Found by** `FullHeapTest.theLargestTransactionsLocksAreSentAndLoadedAgain`, at 9d6925a3, on crowded cores. It passed in the three runs before.

**How it showed.** Three small nodes restarted with the locks of a transaction of the largest size. The bucket then had a new leader about once a second, up to term 114, until the test's two minutes were over. The oracle and the control group changed leaders with it.

**Cause.** Not traced. The logs suggest that to take over so many locks held a node's loop for longer than an election time, so that the next node was elected and did the same. Whether [the resolver's slices](../bounded-work.md) add to that is not known.

**Fix.** None was tried, for lack of time. The test is unchanged, and can fail again on a slow machine.
