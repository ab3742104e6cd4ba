# A planned switch after restarts lost commits

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** The oracle's leader at the source was restarted three times, with all clocks right. The operator followed the manual: stop the workers, wait for a snapshot whose time is later, and promote. The promoted cluster lacked acknowledged pages.

**Cause.** `standby status` read the snapshot's time from its timestamp, and each failover puts timestamps up to 3 s ahead.

**Fix.** The manual's switch uses no time any more: `standby promote --after CURSOR` waits for a cursor that was taken after the last write, and refuses one of another cluster. The standby also records the time at which it took each snapshot, and shows that. See [the design](../time-of-day.md).

**Not done.** A true time alone would pass the tester's script, but the operator would still compare it with the clock of a worker's machine.

**Test.** `StandbyTest.itTakesOverFromASourceWithOtherCertificates` for the cursor, and `StandbyFaultsTest.itsSnapshotHasTheTrueTimeThoughTimestampsAreAheadAndAClockIsSlow` for the time.

**Cost.** One more command in a planned switch, and a field in the table.
