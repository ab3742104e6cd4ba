# After a recovery, a joining node that died stopped all splits

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on ab5d6cda.

**How it showed.** The move of a lone replica to the new node was never given up, so the file stayed at 2 buckets.

**Cause.** Repair now adds a second copy when too few nodes are free for three, but gave a move up only for a target of the same size.

**Fix.** Such a move may go back to its holders.

**Test.** `LostNodesIssuesTest.theMoveToThatNodeIsGivenUpIfItDiesBeforeItHasTheCopy` failed without the fix.

**Cost.** None.
