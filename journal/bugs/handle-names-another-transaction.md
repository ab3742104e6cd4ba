# After a recovery, a handle could name another transaction

**Group.** Two cases were taken for one.

**Found by** a model, by reasoning. The simulator showed it.

**How it showed.** `outcome` said "committed" of a transaction that had never committed.

**Cause.** A primary knows a transaction by its start alone. A rebuilt oracle resumes above all that the survivors know, but may repeat a start that only the lost or given-up nodes saw.
If a later transaction got exactly that start, and had the same primary key, the old handle named it. The test steers the oracle there. It has not been seen by chance.
Java also wrote into a handle the generation in which the commit failed, and not that of its start.

**Fix.** A check names the generation of its start. The table keeps each recovery's plan, with the highest timestamp that its survivors knew. The primary answers "too old" for a start above that, if a later recovery rebuilt the oracle (`RepeatedStarts`).
"Not committed" would be wrong, since the lost nodes may have committed it. Both clients leave the rule to the primary, so it exists once.

A node whose table lacks the present recovery answers as ever. The oracle is rebuilt only after that node's report, and the node logs the table before any entry with a new timestamp.

**Test.** `RecoveredOutcomeFaultsTest.aHandleDoesNotNameALaterTransactionThatARebuiltOracleGaveTheSameStart` and `aHandleThatIsMadeAfterARecoveryNamesTheGenerationOfItsStart`.
`RepeatedStartsTest` has recoveries that were taken over. The plants are `outcome-of-repeated-start`, `takeover-hides-repeated-start` and `handle-names-present-generation`.

**Cost.** One field in a check. While a recovery gauges the timestamps for a lost oracle, `outcome` waits. Clients and nodes of 0.5.0 don't know the field.
