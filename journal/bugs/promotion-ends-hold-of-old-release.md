# A hold that a standby took under 0.5.0 did not outlast its promotion

**Group.** Two releases met.

**Found by** a model tester of [the fix for held snapshots](promotion-ends-held-snapshot.md).

**Cause.** That looked only at the list of snapshots, which begins with the upgrade.

**Fix.** It goes by the same rule as a read at the standby.

**Test.** `StandbySnapshotsTest.aHeldSnapshotFromBeforeTheListIsKeptToo`. It tests a new method, so only the tester's script was seen to fail.

**Cost.** None.
