# A refill brings back terms that a sweep of 0.6.0 deleted

**Open. Found by** a model tester, on real nodes with one replica. Under 0.6.0 it backed up 60 pages and their 60 terms, and deleted all 120 by a row prefix. After the upgrade it lost a node. The refill loaded 21 keys, where only the index's number of rows was left to load.

**Cause.** A refill repeats a stored deletion under today's rule, which [spares the recipes' keys](../recipe-keys.md). Nothing says under which rule it ran.

**A fix** would mark the sweeps that begin at feature level 7, and put the recipes' keys that an unmarked one matches in doubt. To leave them out would lose those that upgraded nodes had spared.

**Test.** `OlderDeletionsTest`, which is expected to fail.
