# A power loss during maintenance stopped the cluster

**Group.** Two cases were taken for one.

**Found by** a model tester, who also fixed it. It came with [the control group's stricter quorum](../old-minority.md), and was in no release.

**How it showed.** Six nodes, with maintenance on. One of the control group's five was stopped, and 45 s later the others lost power and returned. The whole cluster waited for the stopped node, or for `node trust`.

**Cause.** A dead seat was replaced or left out only once its node counted as lost. Maintenance and a long repair time put that off, to spare the copying of buckets. A seat costs one copy of the table.

**Fix.** A seat is left out after 33 s of silence, whatever its buckets do, and a spare then takes it.

**Open.** A zone that is down keeps one seat while it is waited for, which is an hour. A power loss in the other zones then needs `node trust --all`.

**Tests.** `OldMinorityTest.norDoesOneWhileThatNodeIsAwayForMaintenance`. `norDoesOneWhileAZoneIsDown` is expected to fail.

**Cost.** Planned work of over 33 s on one of those five nodes moves its seats. With a longer repair time than the default, that may change the leader and so put the repair off by 33 s.
