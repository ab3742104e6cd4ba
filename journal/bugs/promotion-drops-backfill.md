# A promotion dropped the rest of a running backfill

**Group.** A record was missing or forgotten.

**Found by** its author, a model, by reasoning. A model tester then showed it on real processes.

**How it showed.** The source was lost during a backfill of 100,000 keys. At the promoted standby, the observer was idle after 30,069.

**Cause.** A snapshot recorded running sweeps only as text.

**Fix.** It also records the unfinished backfills. A table of the source from after the snapshot says which they are, and one from before it says how far each had surely come. The change that opens the standby starts them from there. `awaitIdle` waits for running backfills, in Java and Python.

**What failed first.** Starting the backfill again was too little. On real processes, `awaitIdle` returned after 55,480 keys, in a moment between the backfill's steps. On the source, the backfill's own command does the waiting, but here nobody has one.

**Test.** `StandbyFaultsTest.aPromotedOneFinishesTheBackfillThatItsSourceHadBegun`, which failed without the fix. Also `OwedBackfillsTest`, `WholeOrNothingTest.observersAreNotIdleWhileABackfillRuns` and its twin in Python.

**Cost.** Keys beyond the recorded position may be notified twice, as after a restore. `awaitIdle` needs the control group.
