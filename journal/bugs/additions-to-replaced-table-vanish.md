# Additions to a table that was made again committed, and vanished

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes.

**How it showed.** An operator dropped a table and created it again. A running program went on adding to its counts: 100 additions committed, and the count was 0. No call failed.

**Cause.** An addition writes only a record in a queue, which is in the default table. Nodes checked the key's table and not those in the record, and folds leave out dropped tables.

**Fix.** The queue's leader refuses the lock of a new record that names a missing table, on the short path too. A fold that puts back the rest of a record still passes, as does a rewind. See [the design](../namesakes.md).

**Test.** `ReplacedTablesTest.additionsToADroppedOrAForeignTableAreRefused` and `aFoldPutsBackEarlierAdditionsToADroppedTable`, Python's `test_tables.py`, and the planted bug `additions-to-dropped-table-commit`.

**Cost.** The leader unpacks each record, of up to about 80 KiB, and steps through it. That was not timed. Other locks pay one comparison of their key's length.
