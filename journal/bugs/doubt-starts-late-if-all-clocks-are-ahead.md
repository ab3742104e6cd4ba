# A recovery's period in doubt starts late if all clocks are ahead (open)

**Found by** a model, by reading.

**How it shows.** `recover` says that writes since some time may be lost, and an earlier one is lost. Its list of finished sweeps that may be undone goes by the same time.

**Cause.** A bucket's leader stamps its writes with the earliest of its own clock and all that it hears. If each of those is ahead, so is the stamp.
While one of three replicas is silent, two clocks can be all.

**Why no fix gives the true time.** Take a run with right clocks, and the same run an hour earlier with all clocks an hour ahead. Every node sees the same in both, so every survivor's
disk is the same, and so is the report. The only time that is right for both is "any write", which tells the operator nothing.
The clock of the operator's machine says how wrong the nodes are now, and not how wrong they were.

**What was changed.** Another loop of the leader's own process no longer counts as a witness, since it reads the same clock.

**Test.** `TimeOfDayTest.aRecoveryReportsTheTrueTimeThoughAllClocksWereAhead`, which is expected to fail.
