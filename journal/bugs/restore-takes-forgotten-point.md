# A restore without `--to` took an earlier restore's point

**Group.** Two cases were taken for one.

**Found by** a tester, which is a model, on real processes.

**How it showed.** `restore --to` was interrupted, and the cluster finished it. The keys were deleted, and `restore` without `--to` loaded the old point again.

**Cause.** The command took over the point of a job whose end nobody had heard of, in order to join it, and then began a new job with it.

**Fix.** A point that is taken over may only join that job (`PointChoice`). In an emptied cluster none is taken over.

**Test.** `PointChoiceTest.anEarlierRestoresPointIsOnlyJoined`.

**Cost.** None.
