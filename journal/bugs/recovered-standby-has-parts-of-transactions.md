# A recovered standby had parts of transactions

**Found by** a model, by reading. The simulator showed both cases.

**How it showed.** Of two keys that one transaction had written, one was new and one old:

1. after the promotion of a standby whose recovery had set one bucket back;
2. after a recovery from a survivor that had missed the promotion, once clean-up had passed its snapshot.

**Cause.** In the first, each bucket kept the snapshot that it had. In the second, the survivor's node removed the versions that it needed to take back its part of the next snapshot.

**Fix.**

1. A promotion waits for the recovery's end, and goes back to the last snapshot that all buckets have. A standby keeps a retention time before its last snapshot, and its fence now stands after a recovery.
   `promote --after` is refused, since it promises to lose nothing.
2. A node's own clean-up stays at the kept snapshot while it has a replica that has not settled. It logs how far it has cleaned up, and a bucket goes by that.
   A rebuilt bucket gets no other replica until its survivor has settled. A new one could lead without the old versions, and kept the part of the next snapshot.
3. A promotion that comes first [waits for the recovery](promotion-before-recovery.md).

| also weighed | why not |
|---|---|
| Refuse the promotion | The source may be gone, and the standby the only copy. |
| Stop the fence as soon as a bucket is silent | Built first. Its plant was not caught, since a stalled standby's retention time stands still anyway. |
| Trust that all nodes have kept the snapshot | Built first. One that gets the replica later has not, and would take each missing version for a deletion. |

**What is left.** If the survivor was behind by more than the retention time, or is behind the kept snapshot of a promotion that others have served, no snapshot is whole. That is [half a transaction](../beyond-any-fix.md#half-a-transaction), and `promote` or `recover` says so.
The observers are those of the later snapshot, and a backfill that ended between the two is not resumed.

**What failed.** For the first, clean-up was made to wait for the replica that is furthest behind: each node reported its oldest whole snapshot, and the fence stayed below all of them. Two forms were built, simulated with a retention time of 2 s, and dropped.

| clean-up waits for | a survivor that lagged for 20 s | one that was down for 20 s | ten minutes with one node of three dead |
|---|---|---|---|
| every node with replicas | whole | whole | Nothing was cleaned up in all that time. |
| those that are up | whole | half a transaction | Clean-up went on. |

With the first form, one dead node fills the others' disks, which stops the copying, and no deleted value is erased. The second misses the usual way to be so far behind, and a follower with a full disk would hold up the clean-up that it needs.
Any limit on the wait is only a longer retention time, which can be set already.

The second has no fix. A promotion must work with one replica of three down. It then serves a snapshot that only two disks have. If both are lost, the values are nowhere, and going back would undo what readers have seen and writers have built on.

**Test.** In `StandbyFaultsTest`, `itTakesBackItsPartOfALaterSnapshotThoughCleanUpHasPassedThat` and the two after it, with three plants.
`itHasWholeTransactionsThoughItsSurvivorLaggedBeyondTheRetentionTime` and the one after it show the two ways to parts of transactions that are left, and are expected to fail.
`soItHasThoughTheSurvivorIsSlowToSettle` has the plant `unsettled-survivor-is-repaired`.

**Cost.** Such a promotion drops the commits between the two snapshots from the sound buckets too, and the source's feed may no longer list them. A recovered standby cleans up nothing until it is promoted or abandoned. One field in the log and the checkpoint.
A survivor that missed the promotion stays the only replica for as long as it takes to settle, and needs room on its own disk for that.
