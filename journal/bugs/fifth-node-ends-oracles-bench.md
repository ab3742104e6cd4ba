# A fifth node ended the oracle's bench

**Group.** A quorum was miscounted.

**Found by** a model tester.

**How it showed.** One of four nodes died and was benched. The operator started a fifth. One restart then stopped the whole cluster.

**Cause.** With five nodes, dead ones included, the oracle and the control group grow from three voters to five. The fourth vote ends the bench, and with one of four dead, no other may restart.

**Fix.** These groups stay at three while one of their hosts is down. They grow once it is back or replaced.

**Test.** `MoveVotesFaultsTest.aFifthNodeEndsNoBenchOfTheOracle` failed without the fix.

**Cost.** Until then they need both of the pair, like any benched group.

**What is left.** Growth that was ordered before the node counted as down goes on, through four votes. See [shared votes](../shared-votes.md#what-is-left).
