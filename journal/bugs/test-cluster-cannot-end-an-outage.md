# A `TestCluster` could not come back from an outage

**Group.** The test was wrong.

**Found by** a model tester. After two of three nodes were killed, `restart` blocked for a minute and threw.

**Cause.** It waited for its node to catch up, which needed the next restart.

**Fix.** While other nodes are still killed, it only starts its node. The last restart waits for all of them. The error for a bad order no longer names a `start` that does not exist.

**Test.** `TestClusterTest.itComesBackFromAnOutage` failed without the fix. Python's cluster gives the same orders to the same program.

**Cost.** A restart beside a killed node returns sooner, and the next calls wait in its place.
