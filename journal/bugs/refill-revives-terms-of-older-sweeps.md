# A refill brings back terms that a sweep of 0.6.0 deleted

**Group.** Two releases met.

**Found by** a model tester, on real nodes with one replica. Under 0.6.0 it backed up 60 pages and their 60 terms, and deleted all 120 by a row prefix. After the upgrade it lost a node. The refill loaded 21 keys, where only the index's number of rows was left to load.

**Cause.** A refill repeats a stored deletion under today's rule, which [spares the recipes' keys](../recipe-keys.md). Nothing said under which rule it had run. The same held for expiry rules and rewinds, and for a recovery's survivor.

**Fix.** A sweep records from when only nodes of feature level 7 have worked for it. If it was at work before that, and after the backup, the refill refuses a backup with index or queue keys that it matches. A survivor's are in doubt. To leave them out instead would lose those that upgraded nodes had spared while the cluster was mixed.

**Tests.** `KeysInDoubtTest` and `RevivedKeysTest` each have one for a sweep of the last release.
