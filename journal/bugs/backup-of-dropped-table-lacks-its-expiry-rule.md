# A backup of a dropped table lacked its expiry rule

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes.

**How it showed.** A table was got back by a backup at an earlier hold. It had its keys and its observer, but no rule, so its keys never expired.

**Cause.** A backup took the tables of its snapshot, but the rules of the present. It took those and the revoked certificates from the client's copy of the placement table, which may have any age.

**Fix.** A dropped table's entry keeps its rules while a snapshot has the table. A backup takes the rules of its snapshot's tables, and the revocations, from one confirmed placement table.

**Test.** `ReplacedTablesTest.aBackupHasTheRulesOfItsSnapshotsTables`. The stale copy was found by reading, and has no test.

**Cost.** Each kept rule counts towards the catalog's 512 entries. A rule that was set on an older table after the snapshot is still in the backup, and is restored paused.
