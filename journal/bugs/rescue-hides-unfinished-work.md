# A rescue passes half a restore for whole

**Group.** A report or advice was wrong.

**Found by** a model, from reading.

**How it showed.** It was not seen. `node rescue` would print the keys of a bucket that was half restored, or those that a repeated deletion had yet to take, and exit with 0.

**Cause.** It went by the rows and the locks, and not by the buckets' states and the jobs.

**Fix.** It names that work, and exits with 1.

**Test.** `LastChangesTest.aRestoreIsNamedUntilItHasEnded` and `soIsADeletionThatIsRepeated`.

**Cost.** None.
