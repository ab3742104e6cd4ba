# A late `feed ack` skipped a replay

**Group.** Two cases were taken for one.

**Found by** a model tester, with the manual's pipe. The feed was dropped and created again between its two commands, and the replay gave 0 of 100 changes.

**Cause.** An acknowledgement by cursor said that it had begun at 0, which passed the guard.

**Fix, test and cost.** [A cursor from before the feed's creation is refused](old-follower-skips-first-copy.md).
