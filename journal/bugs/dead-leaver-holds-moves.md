# A machine that died during a clean stop was never replaced

**Group.** No way round a silent node or a cut link.

**Found by** the simulator: seed 110605 at 2264f4c9.

**How it showed.** A bucket stayed on two live replicas. The control group ordered one repair after another, and its leader began none.

**Cause.** A leader holds moves while a voter says that it is stopping. That ends when the voter is suspected. But a node that misses most of its partners at once blames its own link, and suspects none.

**Fix.** A voter that has been silent for `down-millis` no longer counts as stopping.

**Test.** `StallFaultsTest.aMachineThatDiesDuringACleanStopHoldsUpNoMove`.

**Cost.** None.
