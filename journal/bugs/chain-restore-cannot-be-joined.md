# A restore of a chain's earlier link could not be joined

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** Run again without `--to`, it exited with "wait for its end". From a plain folder no end comes.

**Cause.** Only a continuous backup took over the running job's point, and only if the URL was spelled the same.

**Fix.** Any place that has that very point joins.

**Test.** `PointChoiceTest.anEarlierRestoresPointIsOnlyJoined`.

**Cost.** None.
