# A recovered standby served no key of its snapshot

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** After its own recovery a standby named its last snapshot, but every get was too old until it was promoted.

**Cause.** A recovery raises each rebuilt bucket's horizon, since older snapshots may lack lost commits. That put it above the only snapshot that readers get.

**Fix.** The horizon does not count while a bucket is closed with a whole copy: its own log says what it has. It is still recorded, and counts once the bucket opens, since the lost replicas may have been promoted and written to. A survivor that is some rounds behind refuses the later snapshots, and names its own. It must not seem to have those between when it [copies a further round](../standby.md#a-recovery-of-the-standby).

Its promotion had [a bug of its own](recovered-standby-has-parts-of-transactions.md).

**Test.** In `StandbyFaultsTest`, `aRecoveredOneServesItsSnapshot` and `aBucketThatARecoverySetBackRefusesTheSnapshotsThatItLacks`. Both failed without the fix.

**Cost.** None.
