# Reads that waited for a lock stopped all reads of their client

**Group.** Work starved, or waited in a circle.

**Found by** a model tester. One Python store read values of 2.2 MB in 32 tasks, while 20 waited for a locked key. Then even reads of a free key of one byte timed out. It was never released.

**Cause.** A part of the fix for [bursts of large reads](burst-of-large-reads-collapses.md). Behind 8 MiB of large answers, a coordinator began each read only once it had room for a guessed size.
A read kept that room while it waited for a lock, so the waiters passed one at a time, with all else behind them.

**Fix.** That part is undone. It broke ordinary use, while the old bug needs hundreds of very large reads at once, and was only partly cured.

**Test.** `CoordinatorFaultsTest.readsThatWaitForALockHoldUpNoOtherBehindLargeAnswers`, which failed without the fix.

**Cost.** In one run each of the burst's script, 900 readers got 798 values and 777 failures, against 1,182 and none before.

**An option that lost,** by reasoning: to take the room back after a time. A read in a burst takes seconds too, so no time tells it from one that waits for a lock.
