# A refill took restored keys for expired

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** A cluster was restored from its own backup, and got an expiry rule. A refill from that backup exited with 0 and "0 keys were loaded": 491 of 1,000 keys were gone.

**Cause.** The rule's passes were compared with the commits in the backup, though the restore had made all keys new.

**Fix.** The keys of a backup from before the last whole restore are as old as that restore (`Deletions.aged`). See [the design](../what-a-lost-bucket-gets-back.md).

**Test.** `RevivedKeysFaultsTest.keysOfTheRestoredBackupAreAsOldAsTheRestore`.

**Cost.** None.
