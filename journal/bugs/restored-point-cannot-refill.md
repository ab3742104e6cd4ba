# A cluster could not be refilled from the point that it came from

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** After `restore --to` from a continuous backup, `recover --backup` called that place "a backup of another cluster".

**Cause.** It opened the newest point, and `recover` has no `--to`.

**Fix.** [It opens the restored point.](refill-brings-undone-writes.md)

**Test.** `PointChoiceTest.aRefillTakesTheRestoredPointAndNoneThatTheRestoreUndid` has the choice. The tester's script has another cluster's place.

**Cost.** None.
