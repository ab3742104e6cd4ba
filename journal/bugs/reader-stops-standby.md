# A certificate that could only read ended a standby

**Group.** A rule missed a path or another feature.

**Found by** two model testers. `changes --feed standby-... --ack` moved the standby's feed past its last round, and it needed a whole new copy.

**Cause.** Only a continuous backup's feed was kept for administrators.

**Fix.** So is every job's: `FeedStates.movesJobsFeed`.

**Test.** `FeedTest.onlyAnAdministratorMovesAStandbysFeed`, which failed without the fix.

**Cost.** None.
