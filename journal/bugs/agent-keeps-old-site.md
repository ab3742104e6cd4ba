# After a promotion, the link agent led new workers to the old site

**Group.** Two cases were taken for one.

**Found by** a tester (a model), on a real source and standby.

**How it showed.** The cluster's name had pointed to the promoted site for 40 s. A new worker's commit was acknowledged by the old source.

**Cause.** The agent keeps one connection for each address while any worker uses it. An old reader kept it open, and the new store took the first cluster that answered.

**Fix, cost and tests** are those of [the same mistake without a promotion](agent-sends-worker-to-other-cluster.md). New workers go round the agent until the old ones have left that connection.
