# An old disk of a small cluster went on serving

**Group.** Nothing that is left can know.

**Found by** reasoning, [during work on 0.4.0](old-disk-of-sole-voter.md).

**How it showed.** A copy from when the cluster had one node was a quorum by itself, and gave the older value.

**Cause.** The copy's own groups need nobody else, and nothing that the others said showed its age.

**Fix.** [Nodes catch old copies](../old-copies.md) by what they have heard from the folder since. It stops leading at its first contact with one that knows better.

**Tests.** `OldCopiesTest.aCopyFromWhenTheClusterHadOneNodeStopsServingAtFirstContact` and `aRecoveryTakesTheDataOfAnOldCopyThatIsTheOnlyReplica`.

**What stays.** It serves until that contact. That is [a limit](../marks.md#what-is-left).
