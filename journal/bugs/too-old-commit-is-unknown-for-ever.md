# A commit on a snapshot that was too old ended as unknown, for good

**Group.** Nothing that is left can know.

**Found by** a model tester. A worker was paused for longer than the retention time. Nothing was locked or written, but `outcome` could only say "too old".

**Cause.** Only the primary may say that a commit through a coordinator has failed, and it says nothing about a start that clean-up has passed.

**Fix.** The timestamp that [a long transaction](long-transactions-outcome-is-too-old.md) now takes comes with the oracle's fence. If its start is below that, Python fails as too old without sending anything. Java commits directly, where it knows that no decision was sent. `transact` then runs the function again.

**Test.** `LongTransactionsTest.aCommitOnASnapshotThatIsTooOldFailsForCertain`, and its twin in `test_long_transactions.py`. Both failed without the fix.

**Cost.** None beyond that round trip.

**Not covered.** A pause that begins after that check, or one that the machine's monotonic clock does not count.
