# `recover` waited out its timeout during an unfinished restore

**Group.** A rule missed a path or another feature.

**Found by** a model tester, as a lead.

**How it showed.** The recovery was done, but the command waited, and then asked to be run again.

**Cause.** It reads all keys to list the writes in doubt, and a restore keeps all buckets closed.

**Fix.** It lists none while a whole restore or a standby has yet to open. No transaction's writes are there.

**Test.** `RecoverCommandTest.itDoesNotWaitForAnUnfinishedRestore`.

**Cost.** None.
