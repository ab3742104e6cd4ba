# A slow voter that has missed a move is never waited for

**Group.** A deadline was missing or wrong.

**Found by** seed 9524 of 12,000: the oracle and the control group had no leader for 300 s after a power loss. I expected its several loops to matter, and they did not.

**Cause.** After a power loss every vote is needed. One voter had a slow disk, and had missed the move that added the candidate. Nodes tell their pace in beats, and beat only to the voters that they know.
So the candidate took it for fast, and began a new term every second. Each vote came three terms late.

**Fix.** A node also beats to whoever asks it for a pre-vote. That covers blank replicas and tombstones too, which know no voters or old ones.

**Test.** `SlowClusterFaultsTest.aSlowVoterThatHasMissedMovesIsWaitedFor`, which failed before. The seed passes too, but the new beats change its course.
