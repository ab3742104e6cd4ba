# At a node's limit of connections, renewals and outcomes were lost

**Group.** No way round a silent node or a cut link.

**Found by** a model tester of [the second connection](slow-transfer-ends-open-snapshot.md), on a real node. Both came with that fix.

**How it showed.** After one get of 300 KB, a slow Java transaction lost its turns. Beside large reads, Python's `outcome` timed out while commits worked.

**Cause.** Those requests went only on the second connection, which the node refused.

**Fix.** Java sends renewals on both. Python asks on the first for 5 s after the second has failed, and no longer leaves the node for that.

**Tests.** `LinksTest.aRenewalAlsoTakesTheFirstConnectionInCaseTheSecondIsRefused` and `test_a_second_connection_that_fails_costs_neither_the_node_nor_an_outcome` failed without the fixes.

**Cost.** A renewal is sent twice while a connection is crowded. Java keeps its second connection as long as the first.
