# A transaction that had read a torn key could make it look sound

**Group.** Two cases were taken for one.

**Found by** its author, a model, by reasoning. Another model showed it in the simulator, before any release.

**How it showed.** A transaction read a torn key before there was a rule for it, and overwrote it after its bucket had been searched. The key was then served, and not listed.

**Cause.** The search leaves no mark on a key whose newest version is the torn one, since the rule refuses that. It took every later write for an operator's.

**Fix.** Before the search, the leader takes a timestamp and raises the bucket's fence to it, so no older transaction gets a lock there. Torn keys that are locked by then get a mark.

**Test.** `DoubtFaultsTest.aTransactionThatHasReadATornKeyBeforeTheSearchDoesNotSettleIt` failed in both ways without it.

**Cost.** The search ends the writers that are open as it begins, after a refill too. `transact` runs them again.
