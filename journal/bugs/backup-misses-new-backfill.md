# A backup misses a backfill that has just begun

**Group.** A stale or partial view was trusted.

**Found by** a model, while it wrote the known issues' tests.

**How it showed.** `ObserverBackupTest.aBackupHasTheKeysThatABackfillHadYetToReach` failed three times of three: nothing was pending after the
restore.

**Cause.** Two fixes met. The backup read the running backfills from the nodes' tables, and a sweep's start now returns as soon as the control group
has logged it, before any node's table shows it.

**Fix.** The backup reads the table that the control group confirms, and the nodes' only if that group gives no answer.

**Test.** That test.

**Cost.** Without a control group, a backup begins one timeout later.
