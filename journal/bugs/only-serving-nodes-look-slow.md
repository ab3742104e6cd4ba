# The only nodes that serve look slow

**Group.** Two cases were taken for one.

**Found by** a model tester, in the simulator. Fifteen nodes were all 20 ms apart, or all had syncs of 40 ms, and one row was read. Its leader and the oracle's were set aside, and then their successors, up to two nodes in five. Every read was answered.
It is older than the [quick verdicts](../prompt-leaders.md), which only made it begin after 1 s and not 3 to 6.

**Cause.** Only nodes that serve begin probes. One of them so has many late answers to report, and each of its peers a few. Its word is dismissed, as that of a slow node would be, and theirs stands.

**Not fixed.** Weighing the word by the number of answers would also excuse a leader whose own link is slow. The peers would have to time each other.

**Test.** `PromptLeadersTest.theOnlyNodesThatServeAreNotBlamedForLinksThatAreAllLong` is expected to fail.
