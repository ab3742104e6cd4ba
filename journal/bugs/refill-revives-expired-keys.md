# A refill from another cluster's backup ignored expiry

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** A restored cluster expired all its keys. A refill from the backup that it came from brought 491 of 1,000 back, as new.

**Cause.** Rules were ignored unless the backup was the cluster's own, since another's commits say nothing here.

**Fix.** Those keys have an age here too: [that of the restore](refill-drops-restored-keys.md). A refill no longer asks whose backup it is for that.

**Test.** `RevivedKeysFaultsTest.soTheyStayExpiredThoughThatBackupIsAnotherClusters`.

**Cost.** None.
