# A sweep stops at a value that no replica has

**Group.** Damage cost more than it had to.

**Found by** reading where holes meet sweeps.

**Cause.** Its scan was refused at the hole, though it wants no value.

**Fix.** The hole has the key and its commit, and stands in for the version. So a deletion or an expiry rule takes the key, and counts it.

**Test.** `SweepFaultsTest.aDeletionTakesAKeyWhoseValueNoReplicaHas`.
