# A slow voter with an empty disk stops beating before it has voted

**Group.** A deadline was missing or wrong.

**Found by** seed 179: three buckets had no leader for 300 s. It is what [an earlier fix](slow-voter-tells-nobody.md) left.

**Cause.** One replica had restarted and one was emptied, so every vote was needed. The emptied one knew no voters, and beat to a candidate only for 4 s after its pre-vote.
Its vote took longer than that. A candidate allows only for voters that beat, so it began a new term, whose vote kept the slow disk busy.

**A wrong guess.** `status` called the disk stuck, so I took it that stuck disks get no allowance, and wrote a back-off for elections. Its test passed without it. The beats in the trace then showed a gap every 4.5 s.

**Fix.** Beats go on for longer by the node's own disk allowance, which is 0 on a fast disk.

**Test.** `MeetingFaultsTest.anElectionWaitsForTheVoteOfASlowAndEmptyDisk`, which failed before.
