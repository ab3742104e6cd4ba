# A standby's snapshot went back at a failover of its oracle

**Group.** A stale or partial view was trusted.

**Found by** a model that reasoned about [an earlier fix](standby-snapshots-go-back.md). A model tester then saw it on real processes, in 3 of 24 failovers.

**How it showed.** One thread read a counter as 1426, and then as 1401 in a new snapshot.

**Cause.** The oracle gave the snapshot of its own node's table, and a new leader's table may be older. A node also fell back on its own table when the oracle named none.

**Fix.** The oracle logs a snapshot, with the version of the table that named it, before it gives it out. A leader believes its own table only if that is newer. Versions order the promotion and a recovery too, which the snapshots' timestamps would not. Nodes give out only what the oracle says.

**Test.** `StandbyFaultsTest.aNewOracleWithAnOlderTableGivesNoOlderSnapshot`, which failed without the fix. It keeps the table from one node, and has that win the election.

**Cost.** One more entry in the oracle's log for each round. Requests for timestamps wait for its commit.
