# A dead reader's mark never ran out in a full place

**Group.** A record was missing or forgotten.

**Found by** a tester, a model, on real processes.

**How it showed.** An export was interrupted, its mark kept all later points, and the place filled. After 36 minutes nothing had been dropped.

**Cause.** A mark runs out 30 minutes after it was first seen. Each try at the job forgot when that was, and a full place ends a try every few seconds.

**Fix.** The node's process remembers it. The job's record would also outlast a restart, but each change of it goes to every node, and a restart only costs another 30 minutes.

**Test.** `PointFaultsTest.aDeadReadersMarkRunsOutThoughEachTryIsShort`. That a node hands the same memory to each try was shown only on real processes.

**Cost.** None.
