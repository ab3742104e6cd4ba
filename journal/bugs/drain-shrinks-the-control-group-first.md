# A drain took the control group's second chance as it began

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, in 0.7.0.

**How it showed.** One of five nodes was being drained, and stayed up. A crashed, B crashed 6 s later, and A returned. With four nodes up, nothing committed until B was back too.

**Cause.** A draining node may take no seat, so four were left, and the control group and the oracle shrank to three at once. That may be hours before the drain ends.

**Fix.** Where they would shrink, a draining node keeps its seats until its last bucket has left. If another node can take them, it does so at once, as before.

Keeping them until `node remove` was not built. A drained node is promised to hold nothing, and the operator is told to stop it before removing it.
So a finished drain leaves what a cluster of four nodes has, and the manual says to add the new node first.

**Test.** `DrainedSeatTest`.

**Cost.** Such a drain ends a few round trips later.
