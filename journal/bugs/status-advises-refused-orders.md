# `status` advised orders that are refused

**Group.** A report or advice was wrong.

**Found by** a model tester, during work on 0.4.0.

**How it showed.** With one node of three down it advised `node remove`, which says "add a node first". For a restore that was opening its buckets it advised `restore --abandon`, which is refused by then.

**Cause.** Both sentences were the same in every state.

**Fix.** It says to add a node first if too few are up to take the places, and offers no way out of a restore that is opening.

**Test.** `DiagnosisTest.aNodeIsToBeRemovedOnlyIfEnoughAreLeft` and `aRestoreIsToBeAbandonedOnlyUntilItOpens` failed without the fix.

**Cost.** None.
