# `awaitIdle` overruns its timeout (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With two of three nodes down, `awaitIdle` with 2 s threw after 30 s.

**Cause.** Its calls have the store's timeout.

**Fix.** None has been tried, for lack of time.

**Test.** `known-issues/observers/await-idle-overruns-timeout.sh`, expected to fail.

**Cost.** None.
