# An import brought back deleted rows and prefixes

**Group.** A record was missing or forgotten.

**Cause.** [`import --unless-changed-since`](../moving-in.md) looked for a change of each key. `deleteRow` and sweeps delete only the keys that they find, so a key that was yet to come had none.

**Fix.** Ordinary commits do nothing new.

| since the hold | the import |
|---|---|
| `deleteRow` | Leaves the row out. `deleteRow` also deletes two internal keys in the row's bucket. Holds keep the first, which the import reads. The import writes the second too, so the two conflict in either order. Below feature level 7, where it could leave no mark, `deleteRow` is refused. |
| A finished deletion by prefix | Leaves its keys out, by the cluster's record of sweeps. |
| An expiry rule that has reached keys as old as the hold | Leaves its keys out. Keys that it has already brought count as written then, and expire later. |
| A deletion that runs, was stopped, failed or was rewound, or a rule that was dropped in the middle of that pass | Stops before a key that matches. |
| A table's drop, a restore, a recovery, or more sweeps than the cluster remembers | Stops at once. |

A sweep spares what is written after its sender took a timestamp. So the import takes a short hold of its own, under which the control group begins no deletion in that table.
A whole import could still run between that timestamp and the order's arrival. The order therefore names a version of the table from before its timestamp. If an import's hold was in that version or a later one, or the leader can't tell, the sender takes a new timestamp.
A try that was only overtaken by another job keeps its timestamp. At first every try took a new one, which `OvertakenSweepTest` caught: the deletion then took what was written while it waited.

An order of 0.6.0 names no version, but can only be for the default table. So the cluster stores one timestamp, `imported_before`, which the control group's leader takes once that table's last import hold is gone. It refuses such an order if its timestamp is lower.

The import's hold may be released, or end in a pause of ten minutes. So each of its commits locks its keys, takes its timestamp, and only then asks whether the hold is still there.
If so, any later deletion has a higher timestamp, and takes those keys. If not, the import holds again and looks for deletions that began meanwhile. If there is one, it rolls back and stops.

| option that lost | why |
|---|---|
| One mark for a row | If the import wrote it, a resumed import would take it for a deletion. If not, a deletion that had listed the row before the import's commit would miss those keys. |
| A stand-in key as the mark | A limited certificate may write only those of its own name, so the two sides would share none. |
| Look for sweeps before each batch, and refuse none | One can begin between the look and the commit. |
| Look after each commit, and delete again | The keys show meanwhile, and stay if the import dies. |
| The deletion's sender looks for imports | A whole import fits between its look and its order. |
| Look for a lost hold every 10 s, and name the deletion to repeat | It was the first fix. An import that was killed before its next look told nobody. |
| Ask for the hold once the keys are locked, and then take the timestamp | A deletion's timestamp fits between the two. |
| Refuse 0.6.0's deletions for a minute after an import | It was the first fix. An order can be later than that, and a new leader knew of no import. |
| Refuse them after every election | They would fail in clusters that never import. |
| Store when the last import began | A deletion may take its timestamp in the middle of one. |
| Let `deleteRow` go without a mark during an upgrade | The import could not tell, and holds don't record a feature level. |

**Costs.** With TLS the import needs the admin certificate. `deleteRow` takes two of a transaction's keys, writes even if the row is empty, and is committed by its client. A killed import keeps deletions by prefix out for up to ten minutes. Each running import takes one of the 100 holds.
Each of its commits asks the control group once, and keeps its locks until that answers, through an election too. The times below are from before that question was added.
On three nodes of a crowded machine, 100,000 keys in 10,000 rows took 2.3, 1.8 and 2.0 s plainly, and 4.2, 3.7 and 3.6 s with the hold, in turns. The code without marks was not timed beside it.
While a Python loop deleted those same rows without a pause, the conflicts stretched the import to 43 s. None of 6,281 deleted rows came back, and all 37,190 other keys arrived.

**A wrong guess.** A Java transaction's scan was thought to show its own triggers, and so the marks too. It never did, since both are deletions. They only made `count` count on the client, and it now ignores them.

**Tests.** `MovingInTest`, `LateSweepOrderTest`, `OvertakenSweepTest`, `OldNodesTest`, `RowsContract`, `RightsTest` and Python's `test_tables.py`. No random seed writes marks.

**Checked by a model that didn't write it,** on real processes, once each. It found [two flaws of the marks](row-marks-take-no-turns.md), and [one in the manual's steps](migration-holds-too-early.md).

| tried | result |
|---|---|
| 80,000 keys into an ordered table, by two importers that were each killed twice. Meanwhile seven kills of nodes, and 9,860 writes and deletions with a limited certificate. Retention was 5 s. | All 62,616 keys were as the workers' record said, and no other was there. |
| `delete_row` with a limited certificate, in three tables, with rows of up to 8 KiB | It works in the certificate's rows, and is refused in others. |
| Python's scans and counts, a backup's files, and 0.6.0's `scan`, `changes`, `export` and `verify` | No mark showed. |
| A standby, before and after its promotion; a restore; a recovery with locked marks | The import stopped with exit code 2, and wrote nothing. Under a new hold after the recovery it worked. |
| A new node took half of the buckets, and then came the import | The deleted rows stayed out. |
| A killed importer, and 11 kills of nodes | Deletions by prefix were refused for 641 s, by a look every 50 s or so. |
| Erasure within 40 s | The rows' names were in no file once all holds were released. A backup's hold keeps them as it keeps those of deleted keys. |

That check came before the question in each commit and `imported_before`. Not tried: the gateway, a full disk, a small heap, many splits during the import, and random seeds with marks.

The model that wrote those two tried them once on three nodes. It released the hold halfway through 100,000 keys, and deleted their prefix with 0.6.0's command. The import stopped with exit code 2, its repetition left all keys out, and none came back.

**A second model that didn't write them** read those two, and found no flaw. It tried these on real processes, without TLS, once each:

| tried | result |
|---|---|
| An importer was paused while `locks` showed its locks. Then its hold was released, and its prefix deleted. It woke during 0.6.0's deletion, and in another run after this release's. | It stopped with exit code 2, and no key was left. |
| The same, but it was killed, once for each release's deletion | No key or lock was left. Its repetition left all 100,000 keys out. |
| The same pause for 15 s, with no deletion | All 100,000 keys arrived. |
| Nodes were killed in turn, at least one of them during the import | All 200,000 keys arrived. |
| A deletion, a rewind, and setting and dropping an expiry rule, by both releases' commands | They worked after an import, a restore, a promotion, and a recovery from two lost nodes of three. They also worked with two of three nodes upgraded, and after the upgrade and an import. |
| A killed importer's hold, through that promotion and that recovery | The promoted standby had none. The recovered cluster kept it, and took 0.6.0's deletion once it was released. |
| Expiry rules of both releases, after imports and restarts | They deleted their 40 keys. |

Not tried on real processes: an order that arrives late, a hold that ends by itself, and clusters whose clocks differ.

**What it leaves.** A rewind takes no mark back, so the row stays left out, as a key does that was deleted by its name.
