# A refill loaded a point that a restore had undone

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** After `restore --to` in place, a refill from the same continuous backup loaded 1,052 undone keys. If the backup had seen the cluster being emptied, it loaded none.

**Cause.** A refill always opened the newest point, and took any backup with the cluster's id.

**Fix.** It opens the restored point, unless the place has one of this cluster from after the restore (`PointChoice`). Any other backup from before the restore is refused. That may be the only one left, so `--allow-deleted-keys` still loads it.

**Test.** `PointChoiceTest.aRefillTakesTheRestoredPointAndNoneThatTheRestoreUndid`.

**Cost.** A backup that is older than the restored one now needs that option. The place's catalog is read a few more times.
