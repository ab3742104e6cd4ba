# One slow clock silenced the standby's alert

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** One of a standby's three nodes was 30 minutes slow. 80 s after the source had died, `LhstoreStandbyBehind` was still false.

**Cause.** Each node counted the lag by its own clock, and the rule took the least. The backup's rule did too. `status` counted by the clock of the operator's machine, and an observer's age was a clock less a timestamp.

**Fix.** Nodes count by most clocks, `status` by most nodes, and both rules take the median. An observer's age counts up to the oracle's present. See [the design](../time-of-day.md).

**Test.** `StandbyFaultsTest.itsSnapshotHasTheTrueTimeThoughTimestampsAreAheadAndAClockIsSlow`, and `ObserverFaultsTest.aBacklogAgesThoughTimestampsAreAhead`.

**Cost.** None.
