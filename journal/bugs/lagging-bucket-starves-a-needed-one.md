# A bucket that never caught up kept out one that needed the node

**Group.** Work starved, or waited in a circle.

**Found by** a model tester's random seeds, in a run with syncs of 481 ms, five replicas and little memory for locks.

**How it showed.** A bucket had no quorum without three lagging replicas. Their nodes were full of locks, and each took old entries only for another bucket, which had more locks, went on without them, and never caught up with its load.
One replica stayed at the same entry for 200 s.

**Cause.** [A bucket that needs the node](lock-intake-deadlock.md) was let in beyond the limit, but only if no other lagging bucket had more locks, or the memory was full of current ones.

**Fix.** Such a bucket goes before any that has its quorum, from its first message on.
In that seed the replicas then advanced all the time, but by only 20 entries in 30 s, and the run still missed its limit. Its network reorders frames, which may be why. That was not traced.

**Test.** `LockIntakeTest.soItDoesBesideOneThatNeverCatchesUp`, which timed out before. "From its first message on" is reasoned, and has no test of its own.
