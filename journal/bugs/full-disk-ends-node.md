# A full disk ends a node that has long keys

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** A node with keys of 4,000 bytes exited on a full disk, with "Unable to persist options".

**Cause.** RocksDB drops the subcode for a full disk when it can't save its options, and `Database` went by the subcode alone.

**Fix.** That error is known by its text, and waited out. The list of values to erase also waits for room now.

**Test.** `DatabaseTest` gives RocksDB's wording to the check, which said no without the fix. On a real disk the node waited, and served again. The list's wait has no test of its own.

**Cost.** None.
