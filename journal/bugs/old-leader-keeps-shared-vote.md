# During an upgrade, a bucket could keep a shared vote

**Group.** Two releases met.

**Found by** a model tester, soon after [moves began to share votes](../shared-votes.md).

**How it showed.** An upgraded leader began a move, which an undrain then redirected. A leader of 0.5.0 finished it. The cluster looked healthy, but the death of one node stopped the bucket.

**Cause.** Both sharers stayed, and 0.5.0 does not part them. So three replicas had two votes.

**Fix.** Two processes share a vote only from feature level 6.

**Test.** `VoteSharingTest.processesShareNoVoteWhileALeaderMayBeTooOldToPartThem` failed without the fix.

**Cost.** Until all nodes are upgraded, a move passes through four votes and ends a bench, as in 0.5.0.
