# An observer's backlog filled a continuous backup's place

**Group.** Disk space was not counted or not freed.

**Found by** a tester, a model, on real processes.

**How it showed.** With 20,000 pending notifications and no write at all, 42 points took 14.8 MB, where a full backup took 3.7 MB.

**Cause.** Each point had every pending notification, since the cluster can't list how those have changed.

**Fix.** In a cluster that [uses zstd](backlog-hides-points-from-0.6.0.md), a point's file *borrows* the notifications that earlier points' files of its range spell out. A loan names the file, and gives the runs of its notifications that are still pending. The same 20,000 now take 4.3 MB in 43 points.

- The writer reads and verifies its lenders, and keeps a 128-bit hash of each notification. What it does not find, it spells out. So a damaged lender, a new division into files, or more than 524,288 in one file cost only space.
- Each lender is larger than all later ones together, or they are spelled out again as one. So they are few. A file that is mostly keys, or half done, lends nothing, and nor does a full copy.
- A point borrows only from the last quarter of `--keep`. One timestamp in the catalog then tells which links must stay, and the deleted keys in them stay only that much longer. The whole backlog is written four times in each `--keep`.
- A restore follows the loans of the point's own files, and its check reads the lenders. Merges and exports ignore them.

| option | verdict |
|---|---|
| Refer to the last point's list if it is the same | A real backlog changes a little between any two points. |
| Compress the lists | It only changes the factor. |
| Keep them only in some points | A restore would miss notifications, or repeat finished ones. |
| Write the difference from the last point's list | Lists come in no order, so it needs a sort on disk, and merges of its own. Not built. |
| List each point's lenders in the catalog | Each file chooses its own, so a point could name thousands. |

I had taken sorted lists for necessary. Places in the lender's own order do as well, and take at most a byte or two for each notification that has been run.

**Tests.** `LoansTest` and `BacklogInPointsTest`.
Once, outside the tests: three nodes with `--every 1s --keep 24s`, a backlog of 20,000, and about 100 notifications added and run for each point, through merges, a fold and the director's death. All 125 points gave exactly their snapshots' notifications, and so did a restore of the oldest that was kept.
Their folders took 4 to 16 KB, and 265 KB whenever the backlog was written anew.

**A second reading,** by a model that wrote none of it, found no lost notification, and [two](backlog-hides-points-from-0.6.0.md) [other](lender-sought-at-wrong-path.md) bugs. On real nodes of 512 MiB:

| tried | seen |
|---|---|
| Three nodes and then four, with splits, workers, kills and pauses of one node, kills of all, an observer that was dropped and defined again, merges, folds and a `--keep` of 30 or 60 s. Once on SeaweedFS, and once in a folder with observers of tables. | Backlogs of up to 45,000. All 182 points that were compared had exactly their snapshots' notifications, and so did the oldest kept point in 87 readings, and four restores. Points in the middle of a `drop` have no list to compare with, and the first run also skipped those behind one. |
| 1,150,000 notifications on one node | Four points and two restores were exact. A point that borrowed took 0.1 MB and not 16 MB. Points came 15 to 26 s apart on busy cores. |
| A refill of 5,279 of 14,010 keys | Exactly their notifications were parked. |
| A lender that is damaged or missing | `restore --check` and `restore` name it and load nothing. The restore works once it is back. |
| A merged lender is damaged while the backup runs | The next point spells everything out, and restores exactly. The node logs it, but `status` says nothing, though earlier points need that file. |
| Points of 0.6.0 and of ee9e101f, continued after the upgrade and the switch to zstd | The old point and the newest restored exactly. |

The kills came at random, and not at each step. Not run: a full place, TLS, a standby, and one file with more than 524,288 notifications.
`SavedStoreTest` now restores a saved point that has two lenders for each file.

**Cost.** With a backlog of 256 or more, each point reads the last one's files and their lenders, and its writers take up to 15 MB more for each file. A cluster with lz4 still stores the whole backlog in each point. Each point still lists the whole backlog from the cluster.
