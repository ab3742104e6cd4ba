# One fast clock ended a standby's retention time

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** The clock of a standby's oracle was 15 minutes fast for five seconds. A minute later a cursor of 15 s was too old, under a retention time of 40 s.

**Cause.** The time was counted back from the standby's own timestamps, but its snapshots have the source's.

**Fix.** A standby also keeps what it showed the retention time before its present snapshot. See [the design](../time-of-day.md).

**Test.** `StandbyFaultsTest.itsRetentionTimeCountsBackFromItsSnapshotThoughItsOwnTimestampsAreAhead`.

**Cost.** A standby that has stopped following keeps that history until it is promoted or abandoned.
