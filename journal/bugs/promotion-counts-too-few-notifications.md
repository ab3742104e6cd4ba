# During a promotion, `backlog` answered too little

**Group.** A report or advice was wrong.

**Found by** a model tester, on real processes.

**How it showed.** Of 50 pending notifications, a promoted cluster counted 0 or 16 while it was taking back.

**Cause.** A bucket makes the source's notifications pending as the last step of its promotion, but gave its count as exact before that.

**Fix.** It marks that count. Both clients wait for half their timeout, as after a split, and then fail as unavailable.
The bucket does not hold the request back, since `define` and `awaitIdle` send it too.

**Test.** `StandbyBacklogTest.aCountIsNotGivenForGoodUntilThePromotionHasMadeThemPending`, with a planted bug. The clients' error has no test.

**Cost.** `backlog` and `observers` can fail during a long promotion. A client of 0.5.0 waits as long, and then takes the count for an estimate.
