# After five failed refills, the backup that a cluster came from was refused

**Group.** A record was missing or forgotten.

**Found by** a model tester, on 90e707d2.

**How it showed.** `recover --backup` called it a backup of another cluster.

**Cause.** Only the record of the restore names that backup, and the table kept four ended restores. The horizon of holds depends on the same record.

**Fix.** The last whole restore never leaves the table.

**Test.** `RestoreFaultsTest.theTableKeepsTheWholeRestoreThroughAnyNumberOfLaterOnes` failed without the fix.

**Cost.** None.
