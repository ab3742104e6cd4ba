# `outcome` said "too old" early for a long transaction

**Group.** A record was missing or forgotten.

**Found by** a model tester. It was open for 40 s. Its outcome was gone 40 s after its commit began, with a retention time of 60 s.

**Cause.** A primary with no trace of a transaction can't say "not committed" once clean-up has passed its start: it may have committed right after that, and been overwritten.

**Fix.** A transaction that has been open for over 2 s takes a timestamp before it commits, and its handle carries that. Any commit is above it, and clean-up goes by commits. So the primary can answer until clean-up passes that timestamp, provided that its fence stops late locks and no recovery came after the start.

**Test.** `LongTransactionsTest.anOutcomeIsKnownForTheRetentionTimeFromItsCommitOn`, which also checks that the answer is later "too old" and no guess. It and its twin in `test_long_transactions.py` failed without the fix.

**Cost.** One more round trip for such a transaction. Clients of 0.5.0 can't read its handle.

**Option that lost.** The client could go on holding the start after an unknown outcome. That stops clean-up for everybody, and ends with the process, while a handle is meant to outlive it.

The tester's script no longer reaches an unknown outcome: its outage now meets the request for the timestamp, and the commit fails for certain.
