# A recovered standby misdated the snapshot that it went back to

**Group.** A clock was trusted.

**Found by** `ArchitectureTest`, which lists the classes that read a time from a timestamp.

**How it showed.** In a unit test, the time was a minute off. It was not tried on real processes.

**Cause.** [Such a promotion](recovered-standby-has-parts-of-transactions.md) goes back to an earlier snapshot, and only the last one's time was stored. It subtracted the difference of their timestamps,
which is wrong if the source's timestamps jumped in between.

**Fix.** The job's record has the time of each listed snapshot. One from before the upgrade was finalized has none, and is dated by its timestamp, as it was then.

**Test.** `StandbyTimeTest`. `StandbySnapshots` is off that list again.

**Cost.** One field. It adds 6 bytes for each listed snapshot to a standby's changes of the table, which is under 1 kB with the default retention time, and 24 kB at most.
