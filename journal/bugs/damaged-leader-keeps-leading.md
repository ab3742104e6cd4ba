# A leader that can't be mended keeps leading (open)

**Group.** Damage cost more than it had to.

**Found by** a model tester, on three real nodes of which one had been upgraded from 0.4.0.

**How it showed.** Bits were flipped in twelve values of the upgraded node. The four keys whose buckets it led could not be read, and `backup` and `verify` hung, though both other nodes were up and sound.
The error and `status` advised starting nodes that were down, and none was. All was well once a second node had been upgraded. In 0.4.0 that node would have been refilled.

**Cause.** Nodes of 0.4.0 don't answer a request for rows, and only the leader serves reads. Nothing makes it hand over for a hole.

**Fix.** None. The leader could hand over after a mend has failed, but the balancer must then not give the bucket back.

**Test.** `MendFaultsTest.aDamagedLeaderGivesWayToSoundReplicasThatCannotMendIt`, which is expected to fail.
