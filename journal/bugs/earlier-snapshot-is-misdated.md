# A recovered standby misdates the snapshot that it goes back to (open)

**Found by** `ArchitectureTest`, which lists the classes that read a time from a timestamp.

**Cause.** [Such a promotion](recovered-standby-has-parts-of-transactions.md) goes back to an earlier snapshot, and only the last one's time is stored. It subtracts the difference of their timestamps,
which is wrong if the source's timestamps jumped in between, or were ahead.

**Fix.** None yet. Each listed snapshot needs its time. Until then, that test's list has `StandbySnapshots`.

**Test.** `StandbyTimeTest` is expected to fail. It was not tried on real processes.
