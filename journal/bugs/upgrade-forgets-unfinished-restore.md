# An upgrade forgets an unfinished restore

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** After an interrupted restore of 0.2.0 and an upgrade, `status --check` passed, and 16,384 of 60,000 keys were served.

**Cause.** 0.2.0 records its restore in a reserved row, which later releases never read.

**Fix.** Once the cluster has level 4, the control group reads that row until it is absent, and the table says what it found. While it is there, no bucket serves a key.
`status --check` fails from the last node's upgrade until the row has been read. `restore --abandon` deletes the row and keeps the keys, which can't be told from those written since.

Until the row has been read, a moment after the level rises, keys are served as 0.2.0 served them. These lost:

- Refusing the folder. A node may have an old version of the row, or none of it.
- Serving nothing until the row has been read. Every upgrade would stall, and for good if that one bucket is down.
- Undoing the restore by itself. That would delete confirmed writes.

**Test.** `UnfinishedWorkTest.anUnfinishedRestoreServesNothingUntilItIsAbandoned`, on a folder of 0.2.0 with that row. Without the fix `status` named no such problem.

**Cost.** A new field of the table, `restore_mark`. A cluster that has been in use with such a row stops serving at its upgrade's end, until `restore --abandon`.
