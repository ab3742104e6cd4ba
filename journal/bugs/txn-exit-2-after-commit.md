# Exit codes that tell the wrong thing

**Group.** Two cases were taken for one.

**Found by** a model tester, on 0.3.0.

**How it showed.** With its output on a full disk, `txn` committed and exited 2, the code of a rollback. By reading, any unexpected error exited 1,
which from `outcome` means "not committed".

**Cause.** Every `IOException` was bad input, and no code meant "something else".

**Fix.** Exit code 5 is for any other failure. `txn` gives it after a commit, with the line and the timestamp.

**Test.** `WholeOrNothingTest.txnSaysThatItCommittedIfItsOutputFails` and `anUnexpectedErrorIsNotTakenForAnAnswer`. Without the fix the codes were 2
and 1.

**Cost.** A new exit code.
