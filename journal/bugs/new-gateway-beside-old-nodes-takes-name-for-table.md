# Beside nodes of 0.7.0, the gateway read a table that was made again as empty

**Group.** Two releases met.

**Found by** a model tester, on real processes, before the release.

**How it showed.** A snapshot that had read a key got 404 for it once the table had been dropped and created again. Either release alone gives 410. A commit from that snapshot was still refused.

**Cause.** The check had moved from the gateway to the nodes, and a gateway that shares a machine with a node is upgraded with it.

**Fix.** The gateway applies the nodes' rule, `TableCheck.replaced`, when a caller names a snapshot. That can go once no node of 0.7.0 is supported.

**Test.** `bin/upgrade-test`, which replaces a table behind a new gateway before it upgrades any node.

**Cost.** One question to a node, only if the table's id shows that it may be younger than the snapshot.
