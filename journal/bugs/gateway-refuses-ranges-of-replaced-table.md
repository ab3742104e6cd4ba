# A gateway refused the ranges of a table that was made again as an ordered one

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on real processes.

**How it showed.** It answered every `fromRow` with 400, "only an ordered table has ranges", and refused the pages of another gateway's listing, until some other request came for that table.

**Cause.** It kept each name's table, and looked again only after a node's refusal. These requests failed before any node was asked.

**Fix.** It also looks again after bad input. Its own comparison of snapshots with a table's creation is gone, since [nodes make it](../namesakes.md).

**Test.** `GatewayTest.aTableThatIsMadeAgainAsAnOrderedOneHasRangesAtOnce`.

**Cost.** A bad request that names a table costs one question to a node. A name's first use costs one less.
