# A `backup --continuous` that failed took effect

**Group.** A rule missed a path or another feature.

**Found by** a model tester. It came from [the fix for late orders](paused-node-drops-restore-points.md), and was in no release. The place took no writes, the command failed, and the job later dropped points by its `--keep`.

**Cause.** That fix had moved the only write to the place behind the order.

**Fix.** Nothing can fail after the order. Before it, the place is tried with an empty file, and its own `--keep` may only grow. A running job's place is not tried, since a shorter time is the remedy for a full one.

**Test.** `DamagedPointsTest.anOrderThatFailsAtItsPlaceHasNoEffect`.

**Cost.** None.
