# A node takes its own loops for another cluster

**Group.** Two cases were taken for one.

**Found by** seed 11680 of 12,000: during a recovery, a node exited because its folder "belongs to another cluster".

**Cause.** A restarted node checks its `--join` until it hears from its own cluster, and took every welcome before that for a foreigner's. Its own later loops do not end that check, since they only follow it.
So their answers to its greetings counted as foreign. No recovery is needed: a draining node greets its loops too, and exited if it restarted while cut off.

**Fix.** A welcome is foreign only if it names another cluster.

**Test.** `LoopsFaultsTest.aSiblingsAnswerIsNotTakenForAnotherCluster`, which failed before.

Seed 7848 of the same run was a fault of the simulator's check of siblings. It looked up a member that a later page of the table named, before the table had it.
