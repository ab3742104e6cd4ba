# `status` missed the newest log of a bucket whose move was redirected

**Group.** A stale or partial view was trusted.

**Found by** simulator seed 7007135, at ee9e101f.

**How it showed.** After a power loss beside two lost nodes, a bucket waited for an operator to trust one disk. `status` said only "electing a leader", and a recovery of another bucket waited for it.

**Cause.** `status` takes a bucket's voters from the newest log among the replicas and targets in the table. The newest log was on a voter that an earlier target had added, and the table no longer named it. Only that log had the voter that needed trust.

**Fix.** It also looks at the logs of the voters that those replicas name.

**Test.** `DiagnosisTest.soDoesOneThatOnlyTheLogOfAVoterOutsideTheTableNames`, which failed without the fix.
