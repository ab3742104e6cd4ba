# A node with more than its share of buckets held too many notifications

**Group.** Memory or size had no bound.

**Found by.** A model, by reading the code.

**How it showed.** By the numbers: a node that is alone in its zone, beside two zones of ten, was given seven times its `notification-bytes`. It was not run on real processes.

**Cause.** A leader divided the memory as if every node had as many replicas as the average.

**Fix.** `MemoryShares` goes by the replica whose node has the most buckets. A leader still takes its own setting for that of its followers.

**Test.** `MemorySharesTest`: 1,470,000 bytes for 210,000 without the fix.

**Cost.** In such a cluster, notifications go to the disk sooner.
