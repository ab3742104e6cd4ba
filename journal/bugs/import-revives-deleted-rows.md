# An import brings back deleted rows and prefixes

**Group.** A record was missing or forgotten.

**Open.** The fix is `import-revives-deleted-rows.patch`, beside this entry. It came after the release was frozen, and no second model has attacked it.

**Cause.** [`import --unless-changed-since`](../moving-in.md) looks for a change of each key. `deleteRow` and sweeps delete only the keys that they find, so a key that is yet to come has none.

**The patch.**

- From feature level 7, `deleteRow` in Java, Python and the command also deletes two internal keys in the row's bucket. Holds keep the first, and the import leaves out the rows that have it. The import writes the second too, so the two conflict in either order. No scan, feed, export or observer shows them, and no other transaction writes them. The gateway deletes only by name, and is unchanged.
- The import reads the cluster's record of sweeps. It leaves out what a finished deletion or a rule's whole pass would have taken. It stops before a key of a deletion that runs, was stopped, failed or was rewound, and at once if the record no longer reaches back to the hold.
- A sweep spares what is written after it began. So the import first takes a short hold of its own, under which the cluster refuses to begin a deletion in that table.

| option that lost | why |
|---|---|
| One mark for a row | If the import wrote it, a resumed import would take it for a deletion. If not, a deletion that had listed the row before the import's commit would miss those keys. |
| A stand-in key as the mark | A limited certificate may write only those of its own name, so the two sides would share none. |
| Look for sweeps before each batch, and refuse none | One can begin between the look and the commit. |
| Look after each commit, and delete again | The keys show meanwhile, and stay if the import dies. |

**Costs.** With TLS the import needs the admin certificate. `deleteRow` takes two of a transaction's keys, and writes even if the row is empty. A killed import keeps deletions by prefix out for up to ten minutes.
On three nodes of a crowded machine, 100,000 keys in 10,000 rows took 2.3, 1.8 and 2.0 s plainly, and 4.2, 3.7 and 3.6 s with the hold, in turns. The unpatched code was not timed beside it.
While a Python loop deleted those same rows without a pause, the conflicts stretched the import to 43 s.

**What was run.** `MovingInTest`, whose known issue now passes, with six new tests. New cases in `LateSweepOrderTest`, `RowsContract` for both stores, `RightsTest` and Python's `test_tables.py`. `KeyKindTest`, `KeptDeletionsTest`, `SweepCommandsTest`, `ManualTest`, Error Prone and `bin/lint`.
Once each, outside the tests: `--all-columns` on a row of 100,001 columns, and the race above, in which none of 6,281 deleted rows came back and all 37,190 other keys arrived.

**Not run.** The whole suite, random faults with marks, a planted bug, an upgrade, a recovery, a standby, and an import after a stopped or forgotten sweep.

**What it leaves.**

- A deletion still spares an import's keys if that whole import runs between the deletion's last look at the holds and the arrival of its order. So it may if the import's hold ends, or is released, between a batch's look and its commit.
- A `deleteRow` below feature level 7 leaves no mark, and the import can't tell. The manual says to take the hold after the upgrade.
- A rewind takes no mark back, so the row stays left out, as a key does that was deleted by its name.
