# After a revived restore has failed, its backup can't refill the cluster

**Open.**

**Found by** a model tester of [the fix](recovery-undoes-finished-restore.md) that keeps such buckets closed, on real processes.

**How it showed.** `status` advised `recover --backup`, which refused the backup that the cluster had been restored from, as another cluster's. Nothing was changed, and no answer was wrong.

**Cause.** A refill takes another cluster's backup only if the table shows a restore of it that opened. The survivor's table shows one that failed.

**No fix was built.** To take the backup of any failed restore is not safe: if that restore really never ended, the buckets that were not rebuilt are empty, and a refill of the others would serve a part of the backup as if it were whole.

**Test.** `known-issues/known/revived-restore-refuses-backup.sh` is expected to fail.
