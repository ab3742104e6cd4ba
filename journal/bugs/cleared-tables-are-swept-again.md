# A restored or promoted cluster swept all keys again for each dropped table

**Group.** A record was missing or forgotten.

**Found by** a model tester, by reading.

**How it showed.** In the simulator, a promoted standby began a sweep for a table that its source had long cleared.

**Cause.** `Catalog.at` left out that the sweeps had ended before the snapshot.

**Fix.** It keeps that, and a backup leaves such tables out. A promotion that goes back to an earlier snapshot sweeps again.

**Test.** `NamesakesTest.aPromotedStandbyDoesNotSweepAClearedTableAgain`.

**Cost.** None.
