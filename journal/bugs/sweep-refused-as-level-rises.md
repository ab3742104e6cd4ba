# A sweep was refused just as the upgrade ended

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on real nodes, in 3 of 11 upgrades.

**How it showed.** `Sweeps.start`, `await` and `list` threw "finish upgrading the nodes" just after the last node was upgraded. Once the deletion had been accepted already.

**Cause.** One node showed feature level 4, so the client asked for a confirmed table. That question reached a node whose table still had a member at level 3.

**Fix.** After any node has shown the level, the client asks again until its timeout. All users of `Cluster.confirmedLayout` share that.

**Test.** `OldNodesTest.aNodeThatHasYetToHearOfTheLevelIsAskedAgain` is refused without the fix.

**Cost.** None.
