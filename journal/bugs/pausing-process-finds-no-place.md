# A process that keeps pausing goes on leading

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, in the simulator. A process that paused for 40 ms in every 100 kept p99 at 44 ms for good, where it is 6 when calm. Nothing was lost.

**Cause.** [One process in six](../prompt-leaders.md) may be set aside quickly. A smaller cluster has no such place, and in one of up to eleven a node with a slow disk held the only one.

**Fix.** The place guards against a wrong verdict and against load, and more time rules both out. A process needs none if it has stood still for 15% of about ten seconds and three times the usual,
uses no more processor than the others, and they are at most half busy. That took 6 to 7 s with three, five and ten nodes.
In ten runs of two minutes with three or five machines that all paused at random, it set nobody aside. One was by the older rule for single nodes, as before.

**Tests.** `PromptLeadersTest.aSmallClusterSetsAsideAProcessThatKeepsPausing`, and `LateProcessesTest`.
