# A restore left out the observers that did not fit

**Group.** A rule missed a path or another feature.

**Found by** a model tester, by reading, during work on 0.4.0.

**How it showed.** In the simulator, a cluster with one observer admitted a restore with 64 others.

**Cause.** Each was checked against the limit alone. The definition that did not fit was later refused, and nobody looked at the refusal.

**Fix.** The restore is refused before it begins.

**Test.** `RestoredObserversTest`, which fails without the fix.

**Cost.** None.
