# One function that never stopped computing stopped its worker

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0.

**How it showed.** After as many tries of one bad page as the worker had cores, no run started in that process.

**Cause.** Runs had virtual threads, which nothing preempts, and each deadline began another try beside the last.

**Fix.** Runs have platform threads. `Strays` counts the abandoned runs of a key that still have theirs, and from the second on, the next try waits
about four times as long each time. To allow no try beside a stray lost: one call that hangs once would keep its key for good.

**Test.** `StuckRunsTest.runsHaveThreadsThatTheSystemPreempts` failed without the fix. `aKeyThatAlwaysHangsTakesFewThreads` was written with it. The
script parses 100 of 100 good pages.

**Cost.** A platform thread for each run, and at most 4,096 for a worker. Not measured. A key that always hangs still leaks threads: 5 in a day.
