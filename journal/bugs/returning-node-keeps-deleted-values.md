# A node that had been away kept deleted values past the deadline, and was healthy

**Group.** A deadline was missing or wrong.

**Found by** a model tester. 200 secrets were deleted while a node was stopped, and a hold was taken. About 170 were in its files after the deadline, and `status --check` passed.

**Cause.** Four things, of which the tester named the first.

- A step of erasure counted from when it ran, though the node had not yet heard of the deletions.
- Late deletions get stamps above the hold, so only pruning removes their values. A step pruned only if the floor was behind the step before, which the first step after an absence never is.
- After a start, a node could not be late for a quarter of the deadline.
- A new node's first times were not flushed, so one that stopped soon counted from its return. This showed when the script still failed with the other three fixed.

**Fix.** `CatchUpWatch` gives the last time at which each replica had applied all that its leader had committed, the control group answered, and no log of an earlier run was waiting for erasure.
A step counts only up to that time, which is saved for each range. Steps go on while a node is behind, and are repeated at once when it has caught up, if they have become too old.
The first step after a start or a lag prunes. The time of grace is gone, and the first times are flushed.

Stopping the steps until the node has caught up lost: one bucket without a leader would stop the erasure and the scrub of all others.
So did one flag for the node, since among thousands of replicas one is nearly always behind. A paused node still believes in its leaders, so it vouches for nothing for 5 s after a pause.

**Tests.** `MissedDeletionsTest`, and in `ErasureTest`: `aNodeThatStopsBeforeItsFirstStepKnowsHowLongItWasDown`, `stepsOfANodeThatHasNotCaughtUpDoNotCount`, `deletionsThatArriveLateUnderAHoldAreErasedAtOnce` and
`aNodeThatWasDownPastTheDeadlineIsLateUntilItHasErased`. The last replaces a test that demanded the grace.

**Cost.** A node that was away for over a quarter of the deadline, 6 hours by default, fails health until it has erased the overdue ranges. That takes at least a minute, and hours on a large node. The state has 2 KB more.

**The log.** A node that had been paused past the deadline vouched for that time with a deleted value still in its log, since the log's turn goes by ticks.
Now a node whose replicas have caught up by over half the deadline since the log was last written anew does that at once, and vouches only afterwards. That costs one checkpoint.
`MissedDeletionsTest.norWhileItsLogHasAValueThatIsPastTheDeadline` failed without it after a pause, though not after a crash or a cut. It has a plant.

**Spilled entries.** What a node keeps on disk for a lagging replica also expired by ticks, and so stayed longer by a pause. After a start, it counted from that start, however old the log was.
Now a node drops those files if an expiry is over a twelfth of the deadline late by its clock, or if it starts from a checkpoint older than a quarter of it. What it has in memory then is never put on disk. A checkpoint has its time for that.
`MissedDeletionsTest.norWhileItKeepsSuchAValueOnDiskForAReplicaThatLags` failed without this after a pause and after a crash. Each has a plant.
A lagging replica may then need a snapshot: also after a clock has jumped hours ahead, or after a start with no checkpoint or one of an older release.

**Not covered.** A node that stops in a cluster's first minute, before there is a safe point, still counts from its return.
