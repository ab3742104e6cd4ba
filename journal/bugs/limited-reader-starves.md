# A limited client's serializable transaction starved on a key that it could only read

**Found by** a model tester. With `--read page: --write score:`, a transaction of 0.3 s failed after 60 tries.

**Cause.** A turn keeps writers away, so nodes gave a mere reader none, and told it that it had one.

**Fix.** A certificate that may write anything gets turns on all that it may read. One that may write nothing never conflicts, and still gets none.

**Test.** `RightsTest.onlyOneThatMayWriteSomethingTakesTurnsOnWhatItReads`. It failed without the fix, and replaces the test of the old rule.

**Cost.** This widens a right: such a client can now make the writers of rows that it only reads wait. No commit can be sure of unchanged reads without that. A client that does so on purpose was already outside what the manual covers.
