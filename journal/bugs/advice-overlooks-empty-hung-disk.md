# `status` overlooks that a disk which hangs is also empty

**Group.** A report or advice was wrong.

**Found by** simulator seed 20082, which fails at 66c4da34. Seed 7021294 at ee9e101f had its like: there the slow disk was that of a restarted replica beside the emptied one.

**How it shows.** One replica came back empty, on a disk whose syncs took 6 s and more, and the other two restarted. That waits for an operator, by the restart rule.
`status` says "Get the disk of node 1 to answer; or" to trust the others. Once the disk answers, the bucket still waits, and only then does `status` say that the node came back empty. Until then it also says that the refill needs no action.

**Cause.** `Outages.whyNoLeader` counts a disk that hangs as down, and gives the advice for an emptied replica only if none is down, or the group has a bench.
The simulated operator trusts disks only on that advice, so the run never ended.

**Fix.** That of [its sibling](two-slow-disks-of-four.md).

**Test.** `WaitAdviceTest.soDoesWhatItSaysOfAHungDiskThatIsEmptyToo`.
