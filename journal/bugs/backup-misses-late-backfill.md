# A backup had half of a backfill that began while it waited

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on 90e707d2.

**How it showed.** S3 was away for 5 s as a backup started, and a backfill began meanwhile. After the restore, 128,506 of 200,000 pages never had a
run.

**Cause.** The backup read the table, then its place, and only then took its snapshot.

**Fix.** It reads the table again after the snapshot, and adds the backfills that are new in it, from their start.

**Test.** `ObserverBackupTest.aBackupHasTheRestOfABackfillThatBeganWhileItReadItsPlace` holds the backup on a named pipe. Without the fix, keys were
not pending.

**Cost.** One more read of the table. Keys that such a backfill had handled before the snapshot run again after a restore.
