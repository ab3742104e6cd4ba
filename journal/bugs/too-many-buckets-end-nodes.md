# More buckets than memory holds end the nodes

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.5.0.

**How it showed.** `init --buckets 100000` was accepted on three nodes of 512 MiB, and they ran out of heap.

**Cause.** Nothing compared a node's replicas with its memory. Splits and `configure --replicas` had no bound either.

**Fix.** A replica takes 4.9 KB: the live heap was 24 MB with 100 buckets, and 62 MB with 8,000. Each loop says in the table how many fit in a quarter of its heap. `init` refuses more, for all nodes together and for each after placing.
Splits stop at a full node, and `status` says so. The balancer may then move the bucket, so splits go on once nodes are added. `configure --replicas` refuses what all nodes together can't hold.
Moves stop only at twice the bound, since a full cluster could otherwise never be repaired. A first version did not count the splits in progress, and made 64 buckets where 53 fitted.

**Test.** `GenesisTest.refusesMoreBucketsThanAllNodesOrAnyOneCanHold` and `NodeSizesTest.splitsStopAtWhatMemoryHoldsAndGoOnWithMoreNodes` failed without the fix. The script that showed the bug passes.

**Cost.** Nodes of 512 MiB now take 10,649 replicas, though 20,000 ran. Beside their locks and log, that many would not fit.

**Not covered.** Placement does not go by memory, so one small node can stop the splits of a cluster of large ones. Nodes of 0.5.0 state no bound.
