# One dead node counts as most of its zone

**Group.** Two cases were taken for one.

**Found by** two model testers, on 0.5.0.

**How it showed.** A node with three loops died, beside two with one. Its replicas were not rebuilt, since its zone was waited for, which lasts an hour.

**Cause.** `Roster` counted loops. So did its test for whether a third of all disks are nearly full.

**Fix.** Both count processes. A process is silent only if all its loops are.
`SlowNodes` still counts loops where it bounds how much capacity is set aside, and has its own rule for whole processes. Clocks vote by machine already.

**Test.** `NodeSizesTest.oneDeadNodeIsNotMostOfItsZone` and `oneTightDiskIsNotAThirdOfAll` failed without the fix. The script that showed the bug passes.

**Cost.** A node with several loops that is alone in its zone is now replaced after 33 s, like one with a single loop.
