# The loss of a zone stopped the buckets that moved within it

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** One zone of three was lost during a drain. Up to five buckets stopped, though two of their three replicas were up.

**Cause.** The newcomer became a fourth voter before the old one left, so that zone had half of the votes.

**Fix.** The two [share one vote](../shared-votes.md). A change between three and five replicas still passes through four votes.

**Test.** `MoveVotesFaultsTest.theZoneIsLostInWhichAReplicaMoves` failed without the fix. The tester's script passes. `aZoneIsLostWhileThreeReplicasBecomeFive` is expected to fail.
