# A restore during an upgrade stops halfway

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** With nodes of 0.2.0 left, `restore` was refused after it had loaded 5,004 of 20,000 rows, which were served.

**Cause.** The command asked only level 2, so a node of 0.2.0 directed the restore in its own way until an upgraded worker refused.

**Fix.** A restore or refill needs level 4, which is checked before any node hears of it. Level 3 would not do, since a worker of 0.3.0 leaves notifications out.
The check that `recover --backup` makes first refuses while a node that answers is older. The command of 0.2.0 can still begin such a restore on nodes of
0.2.0. It then leaves [its mark](upgrade-forgets-unfinished-restore.md).

**Test.** `OldNodesTest.aRestoreIsRefusedBeforeAnyNodeHearsOfIt` and `aRefillThatWouldBeRefusedIsRefusedBeforeTheRecovery`: without the fix neither was refused.

**Cost.** No restore during an upgrade, nor by this release's command into a cluster of 0.3.0.
