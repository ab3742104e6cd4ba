# `doubts apply` left a combiner's addition uncounted

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** An undecided transaction had added 5. After `doubts apply --all` the observers were idle, and the count was 0.

**Cause.** The recovery rolls back the addition's trigger, and `apply` wrote the addition without one.

**Fix.** Settling a key of a combiner's queue triggers that queue.

**Test.** `RecoverCommandTest.anAppliedAdditionIsFolded` failed without it.

**Cost.** None.
