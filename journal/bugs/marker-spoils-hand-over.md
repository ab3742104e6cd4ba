# A returning replica spoiled a hand-over, and its group had no leader for 0.7 s

**Group.** Late, repeated or concurrent work.

**Found by** a model, which ran `LongestWaitTest` with the seeds 2 to 25 in place of its own.

**How it showed.** With seed 9, an update took 717 ms while a node came back, where the test allows 300.

**Cause.** A leader proposes nothing during a hand-over, but it still appended the marker for a replica that had restarted. That came just after
it had told its successor to campaign. The successor's log was then the shortest, so it lost, and all waited for an election timeout.

**Fix.** No marker is appended while a successor campaigns. The next leader appends it, or this one if the hand-over lapses.

**Test.** `LeaderTest.aReplicaThatReturnsWhileTheSuccessorCampaignsIsMarkedOnlyIfThatFails` fails without the fix.

**Cost.** The replica is proven later, by the length of the campaign.

**Not changed.** With seed 20 an update takes 516 ms. The simulator's network delivers a killed leader's last append after the reset of its connection,
which one TCP connection can't do. The heir takes that for a sign of life, so the group fails over by its election timeout, as after a silent crash.
