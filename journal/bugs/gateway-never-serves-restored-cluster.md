# A gateway never served the cluster that was restored in its own one's place

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** After a restore at the same address, a running gateway answered every call with 403, "open a new store", and called itself healthy.

**Cause.** It kept each caller's store for good, and a store belongs to one cluster.

**Fix.** That refusal has the reason `replaced`. The gateway then drops the store and its tables, and answers 503, so the next request meets the new cluster. Snapshots name their cluster, so older ones get 410.

**Test.** `GatewayOutageTest.itServesTheClusterThatTakesItsOwnPlace`.
