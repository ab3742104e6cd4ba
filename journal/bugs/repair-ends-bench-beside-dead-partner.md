# A repair ended its bench beside a machine that had just died

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on five real nodes. In two of eight double failures, one or two buckets waited though two replicas were up. Nothing was lost.

**How it showed.** In the simulator, B failed about when the repairs of A's buckets ended. In 10 of 246 runs, some bucket had begun to leave its bench, and so could not be [released](../release.md). It waited for B.

**Cause.** A bench that ends because A has returned first asks the pair for a confirmation. One that ends by a repair did not. B counts as healthy until its beats are missed, so the window was that long, and not one round trip.

**Fix.** Every change of voters in a bench with a registrar asks first. None of the same 246 runs waits.

**Test.** `ReleaseFaultsTest.aSecondMachineFallsSilentJustBeforeTheRepairEnds`, with the plant `repair-ends-without-roll-call`.
