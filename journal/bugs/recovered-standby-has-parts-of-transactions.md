# A recovered standby had parts of transactions

**Group.** A rule missed a path or another feature.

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

That left two cases in 0.6.0, in which no snapshot is whole: a survivor that was behind by more than the retention time, and one that is behind a promotion that others have served. [Since 0.7.0](../standby.md#a-recovery-of-the-standby):

4. While the source lives, the standby goes on following, and the bucket copies what it lacks. So does one without a survivor.
5. Otherwise the bucket refuses all its keys from the moment that it opens, until each is written or the operator keeps them. So does one that can no longer take back a later snapshot.

**What is left.** The observers are those of the later snapshot, and a backfill that ended between the two is not resumed.

**What failed.** For the first, clean-up was made to wait for the replica that is furthest behind: each node reported its oldest whole snapshot, and the fence stayed below all of them. Two forms were built, simulated with a retention time of 2 s, and dropped.

| clean-up waits for | a survivor that lagged for 20 s | one that was down for 20 s | ten minutes with one node of three dead |
|---|---|---|---|
| every node with replicas | whole | whole | Nothing was cleaned up in all that time. |
| those that are up | whole | half a transaction | Clean-up went on. |

With the first form, one dead node fills the others' disks, which stops the copying, and no deleted value is erased. The second misses the usual way to be so far behind, and a follower with a full disk would hold up the clean-up that it needs.
Any limit on the wait is only a longer retention time, which can be set already.

No fix makes the second whole. A promotion must work with one replica of three down. It then serves a snapshot that only two disks have. If both are lost, the values are nowhere, and going back would undo what readers have seen and writers have built on.

**Test.** In `StandbyFaultsTest`, `itTakesBackItsPartOfALaterSnapshotThoughCleanUpHasPassedThat` and the two after it, with three plants.
`RecoveredStandbyTest` has the fourth and fifth, with four plants. A quarter of the seeds with two sites recover the standby under load.
`itHasWholeTransactionsThoughTheSurvivorIsSlowToSettle` has the plant `unsettled-survivor-is-repaired`.

**Cost.** Such a promotion drops the commits between the two snapshots from the sound buckets too, and the source's feed may no longer list them. A recovered standby cleans up nothing until it has caught up, or is promoted or abandoned. One field in the log and the checkpoint.
A survivor that missed the promotion stays the only replica for as long as it takes to settle, and needs room on its own disk for that.
