# A recovery listed a transaction that could not have committed

**Group.** A record was missing or forgotten.

**Found by** a model that checked [the argument against a fix](../beyond-any-fix.md#a-listed-transaction-that-ended-long-ago).

**How it showed.** A stale survivor had the lock of a transaction that was rolled back long ago, and the report said that it might have been acknowledged.

**Cause.** Its primary looked only for a record, which clean-up had removed.

**Fix.** For a recovery, a primary whose value is older than the transaction answers "rolled back". One that is absent, or was written since, still can't tell, and [no code can](../beyond-any-fix.md#a-listed-transaction-that-ended-long-ago). The key is then [in doubt](../keys-in-doubt.md), with its right value.

**Test.** `RecoveryFaultsTest.butNotIfItsPrimaryStillHasAnOlderValue`. The plant is `recovery-ignores-older-primary`.

**Cost.** One read for each such transaction.
