# An observer that was slower than the store's timeout never committed on a busy key

**Group.** A deadline was missing or wrong.

**Found by** a model tester. Its function took 31 s, and its deadline was ten minutes.

**Cause.** Reruns ended at the store's timeout, and the next try began with no turns. Turns were also renewed for one timeout at most.

**Fix.** In an observer's run, the function's own time does not count against the timeout, and its turns are not cut off there. The run's deadline ends both. To rerun until that deadline would have made quick functions that always conflict, as on a full node, hold their places for minutes.

**Test.** `RerunTest.onlyAnObserversRunThatIsSlowerThanTheTimeoutIsRerunAndKeepsItsTurn`, and its twin in `test_observers.py`. Both failed without the fix.

**Cost.** Other writers of the key wait for the whole run, so those with a shorter timeout fail meanwhile.
