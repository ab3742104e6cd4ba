# Another cluster at an old address of the source stopped the standby for good

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** One address of `--of` had been given to another cluster. After a restart the standby said that its source was another cluster by now, though that was well.

**Cause.** A node's client of the source believed the first cluster that answered, and one foreign answer stopped the standby.

**Fix.** That client is told the source's generation from the start. It passes over other clusters as any store does, so only a recovery of the source itself gives another generation.

**Test.** `StandbyTest` asks with such a client at another cluster's address.

**Cost.** A standby whose source was replaced altogether shows that as trouble and falls behind. It no longer stops.
