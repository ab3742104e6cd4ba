# With no retention time, a new snapshot can be too old

**Group.** Late, repeated or concurrent work.

**Found by** simulator seed 7003223, at ee9e101f.

**How it shows.** With a retention time of 0, a snapshot of 0.4 s was refused as too old, though it was open. No answer was wrong, and `transact` takes a new one.

**Cause.** A client first reports a snapshot 100 to 200 ms after it has taken it. Until then only the retention time keeps it.

**Open.** The oracle could keep at least a second. But the simulator's runs with no retention time are those that race clean-up hardest, and would lose that.

**Test.** `OpenSnapshotsTest.aNewSnapshotLastsWithNoRetentionTime` is expected to fail.
