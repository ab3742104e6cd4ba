# `times.at(times.now())` was refused as in the future

**Group.** A clock was trusted.

- **Found** by a tester, which is a model, before the release: in over 90 of 100 calls on three nodes.
- **Cause.** `now` takes the client's clock if that is a little ahead of the cluster's last tick, and `at` compared with that tick.
- **Fix.** `at` waits for a time that is at most half a second ahead.
- **Test.** `TimeOfDayTest.aTimeJustAheadOfTheLastTickIsWaitedFor`, which failed without the fix.
- **Tried.** Answering with the last tick was not built: that snapshot would lack commits from before the time.
- **Cost.** That wait.
