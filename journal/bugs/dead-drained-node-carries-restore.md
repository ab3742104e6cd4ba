# A dead, drained node is given a restore

**Group.** Two cases were taken for one.

**Found by** a model tester, while 0.4.0 was being made.

**How it showed.** Node 1 was drained and switched off, and not yet removed. A restore then stood at its start for good, with the cluster closed.

**Cause.** The table calls a draining node draining, whether it lives or not, and `Jobs.mayCarry` went by that.

**Fix.** A carrier must also be one that the control leader hears from.

**Test.** `RestoreFaultsTest.aDrainedNodeThatIsSwitchedOffDoesNotCarryIt`: without the fix the job never ended.

**Cost.** None.
