# Nodes that a standby's recovery had given up stopped it

**Group.** Two cases were taken for one.

**Found by** simulator seeds 1000007000152 and 1000007000402, at ee9e101f.

**How it showed.** A standby's nodes were cut off, and were given up. The recovered standby caught up, and then stopped for good: "its feed at the source was dropped". No answer was wrong.

**Cause.** The nodes that were given up had majorities of their own, and still reached the source. They [went on as a standby](../beyond-any-fix.md#two-sides-of-a-partition), and acknowledged the same feed. The recovered side took a feed that was past its snapshot for one that had been dropped and created again.

**Fix.** A standby that has ever been recovered no longer judges by the feed's position. If the source has cleaned up what a bucket needs, the bucket compares all its keys, as a rebuilt one already did.

**Test.** `RecoveredStandbyTest.itFollowsOnThoughTheNodesThatWereGivenUpMoveItsFeed`, which failed without the fix.

**Cost.** None until the source refuses a bucket. It then reads that bucket's range once.
