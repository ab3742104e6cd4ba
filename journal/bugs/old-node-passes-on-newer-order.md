# An old node passes on a newer order

**Group.** Two releases met.

**Found by** a model, reading the code around [the empty incremental backup](old-nodes-empty-incremental.md).

**How it showed.** Not seen on real processes. In the simulator, a hold of deletions was granted at feature level 2.

**Cause.** Only the first node checked an order's level, and an old one passes on what it does not know. `Holds` asked level 2 for a hold of deletions, which 0.2.0 grants as a full hold.

**Fix.** A node checks the level of an order from a peer too. `Holds` takes the level from the order, and checks it before sending.

**Test.** `OldReleaseTest.anOrderThatAnOldNodePassesOnUnreadWaitsForItsLevel` and `OldNodesTest.aHoldOfDeletionsReachesNoNodeThatWouldHoldEverything`. Without the fix the hold was granted, and the order was sent.

**Cost.** None.
