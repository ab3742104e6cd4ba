# `doubts apply` completed an observer's run, which then ran again

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, after 0.7.0.

**How it showed.** A run's primary was in a lost bucket, and its notification in a sound one. After `doubts apply`, one order was billed twice, and nothing was parked.

**Cause.** The run's lock on its notification was rolled back, and only rebuilt buckets parked.

**Fix.** Before such a lock can be rolled back, its bucket logs that this one notification is to be parked. That takes feature level 8.

**Test.** `DoubtsBesideOtherWorkFaultsTest.theNotificationOfAnUndecidedRunIsParkedInASoundBucket` failed without it.

**Cost.** That bucket hands out no work until the recovery has ended and it has read its shelf.
