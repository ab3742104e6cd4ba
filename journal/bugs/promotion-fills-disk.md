# A promotion took the last byte of a disk

**Group.** Disk space was not counted or not freed.

**Found by** a tester, a model, on real processes.

**How it showed.** A standby had 300 MB on a disk of 560 MiB. The source overwrote every key during a cut, and died while the standby was catching up. The promotion filled the disk, the control group lost its leader, and no call worked.

**Cause.** The copying went on until only the reserve was left. The promotion then wrote each old value again with no look at the room, and nothing can be freed before it ends.

**Fix.** Before a leader logs a page, it looks up the sizes of the values that the page covers. Their sum is part of the bucket's progress, so every replica knows it, also after a restart or a move.
A disk counts as full once it has only that much beyond its reserve. The promotion may use that room and half of the reserve, and waits if another program has taken it.

| option | verdict |
|---|---|
| Reckon by the new values' sizes | It needs no lookups, but a page of deletions then seems to owe nothing. |
| Remove the later versions in place, as a mend does | It needs no room. But a crash in the middle of a mend leaves a hole, which with one replica is a loss. Not built. |
| Only let the promotion wait for room | The cluster would live, but the promotion would never end. |

**Tests.** In `StandbyFaultsTest`: `itCopiesNothingThatAPromotionWouldHaveNoRoomToTakeBack`, `everyReplicaKeepsThatRoomUntilTheSnapshotIsWhole` and `aPromotionLeavesTheLastOfADiskAlone`.

**Cost.** A catch-up needs room for its changes twice, where once was enough. One lookup for each copied key, not measured. A split gives each half of a bucket half of the sum, which is only an estimate.
