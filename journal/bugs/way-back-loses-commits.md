# A fast clock at the source hid how far behind its standby was

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** One clock of the source was 15 minutes fast for five seconds. Later the sites were cut apart. After 80 s the standby was still healthy and showed a snapshot from the future, so a planned switch lost ten commits.

**Cause.** The oracle followed its own clock forward. The standby took a timestamp for a time, and a negative lag for none.

**Fix.** The oracle follows most clocks. The lag counts from a time that the standby recorded by its own clocks, and a snapshot that is dated in the future counts as that far behind. The switch is [proven by a cursor](planned-switch-after-failover-loses-commits.md). See [the design](../time-of-day.md).

**Test.** `TimeOfDayTest.oneFastClockOfThreeMovesNeitherTimestampsNorTheTime`, and `StandbyFaultsTest.itsSnapshotHasTheTrueTimeThoughTimestampsAreAheadAndAClockIsSlow`.

**Cost.** `standby status` asks a node for the time, which is one more request.
