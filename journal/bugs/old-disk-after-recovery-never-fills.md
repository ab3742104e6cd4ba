# A disk from before a recovery was put back, and its node stayed unhealthy

**Group.** A rule missed a path or another feature.

**Found by** rerunning a model tester's script of an earlier bug. It is right on 0.5.0.

**How it showed.** Two nodes started without their disks, the cluster was recovered, and later one of them got its old disk back.
All reads were right. But `status` went on saying that the node was being filled, and needed no action.

**Cause.** The disk is [caught as an old copy](../old-copies.md), so all its replicas count as emptied. Those that [only the lost history had split off](recover-old-disk-serves.md) become tombstones, which no leader ever proves.
The node took each for its own, since the table has no such bucket and gives its parent's nodes for it.

**Fix.** A node is being filled only for the groups that the table itself lists there.

**Test.** `ReplacedHistoryFaultsTest.theChildsTombstoneDoesNotKeepItsNodeRefilling`. The plant is `tombstone-keeps-node-refilling`.

**Cost.** None.
