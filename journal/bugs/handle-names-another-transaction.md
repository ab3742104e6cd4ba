# After a recovery, a handle can name another transaction (open)

**Found by** a model, by reasoning. The simulator showed it.

**How it showed.** `outcome` said "committed" of a transaction that had never committed.

**Cause.** A primary knows a transaction by its start alone. A rebuilt oracle resumes above all that the survivors know, but may repeat a start that only the lost or given-up nodes saw.
If a later transaction gets exactly that start, and has the same primary key, the old handle names it. The test steers the oracle there. It has not been seen by chance.

**Fix.** None was built. A handle names its generation, so `outcome` could refuse one whose start is above the point at which the next oracle resumed.
A generation does not record that point, so this takes a new field, for the coordinators too. Refusing all handles of a lost oracle would leave every commit that a recovery interrupts without an answer.

**Test.** `RecoveredOutcomeFaultsTest.aHandleDoesNotNameALaterTransactionThatARebuiltOracleGaveTheSameStart` is expected to fail.
