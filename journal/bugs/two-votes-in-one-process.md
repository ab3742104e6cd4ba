# One process had two of a bucket's four votes

**Group.** A quorum was miscounted.

**How it showed.** A model tester killed one of three processes while a replica moved between two of its loops. The bucket stopped, and with an empty disk `status` said that a majority was lost.

**Cause.** A move adds a voter before it removes one, and the balancer and repair could choose the sibling of a holder. The simulator spared a process's disks during such a move.

**Fix.** The control group orders no move to a sibling of a holder or of a target. A leader promotes no sibling of a voter, in case an abandoned move has left one.

**Test.** `SiblingMovesTest`, and `LoopsFaultsTest.noReplicaMovesBetweenTheLoopsOfAProcess`. The simulator checks every configuration that is sent before a recovery, and no longer spares those disks.

**Cost.** With as many processes as replicas, buckets stay on their loops, and added loops get none.

**Since then** such moves are allowed, and [share a vote](../shared-votes.md). So do those within a machine or a zone.
