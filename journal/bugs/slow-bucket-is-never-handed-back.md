# On slow disks, a bucket never returned to its preferred leader

**Group.** A rule missed a path or another feature.

**Found by** reading, after a model tester's lead. The tester's script passed, with eight of nine replicas on a new node.

**How it showed.** In the simulator, with syncs of 500 ms, a restarted leader had not got its bucket back after ten minutes. The balancers and the repair of zones leave such a bucket alone.

**Cause.** [An earlier fix](hand-back-stalls-slow-bucket.md) handed no slow group back.

**Fix.** A slow bucket only rests 30 s longer after its election. Letting the balancers move it at once lost, since a request could then need a third forward.

**Test.** `SlowClusterFaultsTest.aBucketReturnsToItsPreferredLeader` failed without the fix.

**Cost.** The bucket again stalls for some seven syncs when it goes back, as in 0.5.0.
