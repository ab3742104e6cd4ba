# After a pause the time of day went back, and leases ended early

**Group.** A clock was trusted.

- **Found** by a tester, which is a model, before the release. After all nodes were stopped for 6 s, an item was claimed again 0.05 s into its lease of 4 s.
- **Cause.** A beat's age was counted in ticks, which leave pauses out. Two beats that had waited in their sockets seemed fresh, and outvoted the node's right clock.
- **Fix.** A beat may be older by every pause since a second before its round trip began. Within that range the node takes the agreed time, so it also holds if its own clock is wrong. The oracle places an age after its confirmation round, and Java's `Times.now` asks again after a slow answer, since a call can be read before the first tick.
- **Test.** `TimeOfDayTest.beatsThatWaitedThroughAPauseDoNotSetTheTimeBack`, which failed without the fix. The calls before the first tick have no test.
- **Tried.** Taking the agreed time without a pause too. A fast-running clock then ended a snapshot early (`OpenSnapshotsTest`).
- **Cost.** None measured.
