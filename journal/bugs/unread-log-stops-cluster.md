# A log that nobody reads stops the cluster

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.4.0.

**How it showed.** Three nodes logged into pipes whose collectors had stopped reading. After the next election no commit went through.

**Cause.** The loop wrote its log lines itself, and waited for room in the pipe. The JVM's own output waits in the same way: a thread dump with every thread stopped,
and the line about a full heap before the exit that should follow it.

**Fix.** Lines wait in a queue of 1 MiB for a thread of their own, and those beyond it are dropped, counted and marked in the log. Descriptors 1 and 2 never block,
so the JVM's lines are written or lost. [The options](../surroundings.md#output).

**Test.** All four cases of `UnreadOutputTest` hung without the fix. `LineQueueTest` has the bound and the count.

**Cost.** A thread and up to 1 MiB, and the JVM's buffer for its warnings. An exit waits up to 2 s for a stalled reader. A kill or a full heap loses the lines still queued.

**Not covered.** The JVM's own lost lines are not counted. A thread dump or the line about a full heap still waits for a log *file* whose disk hangs.
What the launcher and the option parser print before the node starts waits for room, as in any command.
