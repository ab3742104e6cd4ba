# A recovery missed its survivor's damage, and deleted the sound copy

**Group.** A stale or partial view was trusted.

**Found by** a model, in the simulator, when a change of the quorum shifted a test's timing. It was not tried on real processes.

**How it showed.** A survivor's rows rotted just before a recovery. The other replica was deleted before the damage was found, so the key was lost, and the recovery never ended.

**Cause.** A recovery reads its survivor first, but took any reading of the last minute for that, such as one made for a snapshot.

**Fix.** Only a recovery's own reading counts.

**Test.** `StalledBucketTest.itsSurvivorIsMendedBeforeTheOtherReplicasGo`, unchanged, which never ended without the fix.

**Cost.** At most one more reading of each lost bucket.
