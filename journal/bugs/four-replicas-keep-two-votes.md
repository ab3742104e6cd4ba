# Four replicas could keep two votes

**Group.** A quorum was miscounted.

**Found by** a model tester, soon after [moves began to share votes](../shared-votes.md).

**How it showed.** A move with two shared votes met an undrain and `configure --replicas 4`. All four sharers stayed. The cluster looked healthy, but the death of one node stopped the bucket.

**Cause.** Sharers were parted only for an odd number of replicas, since three votes are as good as four. That overlooked a second shared vote.

**Fix.** An even number of replicas keeps at most one shared vote.

**Test.** `VoteSharingTest.fourThatStayGetThreeVotes` failed without the fix.

**Cost.** One more step in such a move.
