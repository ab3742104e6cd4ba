# New snapshots were stale after a half-upgraded standby with a hold was promoted

**Group.** Two releases met.

**Found by** a model tester, on real processes, in 4 runs of 6.

**How it showed.** A node of 0.5.0 was paused during the promotion. As it woke, it gave the standby's last snapshot to new readers, who read overwritten values.

**Cause.** Such a node goes by its own table if the oracle shows no snapshot. That was harmless until [held snapshots outlasted a promotion](promotion-ends-held-snapshot.md).

**Fix.** They outlast it only from feature level 6 on.

**Test.** `StandbyFaultsTest.noHeldSnapshotOutlastsAPromotionWhileAnOldNodeMayGiveItForThePresent`.

**Cost.** A promotion in the middle of the upgrade makes held snapshots too old, as in 0.5.0.
