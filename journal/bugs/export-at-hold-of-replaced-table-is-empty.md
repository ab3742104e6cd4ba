# An export at a hold was empty after its table was made again

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes.

**How it showed.** A table was dropped and created again between two parts of an export. Both exited with 0, and had 520 of 1,000 keys. `get`, `list`, `scan`, `count` and Python's `table=` also answered as if the table had been empty.

**Cause.** Each turned the name into the present table, whatever the snapshot. Only the gateway compared the two.

**Fix.** Nodes refuse a table, as too old, at any timestamp at which its name may have meant another. That covers every client, also older ones. See [the design](../namesakes.md).

**Test.** `ReplacedTablesTest.aSnapshotIsRefusedTheTableThatHasTakenTheNameSince`, Python's `test_tables.py`, and the planted bug `new-table-serves-old-snapshot`.

**Cost.** A second binary search among at most 256 ids for each read or lock in a named table. A transaction that began before its table was made again runs again.
