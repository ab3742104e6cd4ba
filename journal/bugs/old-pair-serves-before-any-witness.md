# Old copies of a benched pair served before anybody could catch them

**Group.** A quorum was miscounted.

**Found by** a model's [second opinion](../old-copies.md#a-second-opinion), by reasoning.

**How it showed.** In a simulation, a bucket's third replica was dead, and the other two returned with old copies while the control group was down. They served an overwritten value. They went on with that after the control group had returned and caught both.

**Cause.** A pair whose replicas have all restarted was a quorum by itself, with no witness in it. Once they had proven each other, each that was caught was filled again by the other.

**Fix.** Such a pair of a bucket is a quorum only once the control group has confirmed a table to the node that counts, as it already had to for a bucket with one or two voters. Its leader first checks that node's folder.

**Test.** `RestartedPairTest.oldCopiesServeNeitherBeforeNorAfterItReturns` failed without the fix.

**Cost.** If both of a pair restart, their buckets wait for the control group, or for `node trust`.

**What stays.** The control group's own pair asks nobody. A new control leader could not tell the copies either, [until it kept marks](old-copies-serve-without-control-group.md).
