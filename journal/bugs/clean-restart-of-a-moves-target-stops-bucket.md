# A clean restart of a move's target stopped its bucket

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** One node was benched, one was draining, and the others restarted in turn. Buckets waited for the benched node. One untraced failure of `lhstore chaos` looked the same.

**Cause.** A learner was promoted just after its process had ended. That ended the bench, and left two proven voters of four.

**Fix.** [The bench lasts through the move](../shared-votes.md), so any of the three may restart or crash. A learner that is known to be stopping is not promoted, which alone would only have narrowed the window.

**Test.** All seven cases of `MoveVotesFaultsTest.aNodeCrashesAtAStepBesideABenchedOne` failed without the fix. The tester's script passes.
