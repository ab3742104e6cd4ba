# After a revived restore has failed, its backup can't refill the cluster

**Group.** A record was missing or forgotten.

**Found by** a model tester of [the fix](recovery-undoes-finished-restore.md) that keeps such buckets closed, on real processes.

**How it showed.** `status` advised `recover --backup`, which refused the backup that the cluster had been restored from, as another cluster's. Nothing was changed, and no answer was wrong.

**Cause.** A refill takes another cluster's backup only if the table shows a restore of it that opened. The survivor's table shows one that failed.

**Fix.** A refill runs as a whole restore if all buckets await their data, and its backup is that of a restore which failed across a recovery of the control group. That defines the observers again, and records where the keys come from.

To take the backup of any failed restore lost: if that restore really never ended, the buckets that were not rebuilt are empty, and a refill of the others would serve a part of the backup as if it were whole.
So a refill of only some buckets is still refused, as is one in a cluster that descends from an earlier restore. Run `recover --open-empty` then, and restore again.

**Test.** The script that showed it got all 40,000 keys back. `RestoreFaultsTest.onlyARefillOfAllBucketsFromItsBackupRepeatsIt` checks the rule, and a whole restore into such buckets, but not the command.
A test of the command was tried and dropped: the restore fails only if it misses its backup before it starts over, which is a race.

**Cost.** A refill reads the table once more.
