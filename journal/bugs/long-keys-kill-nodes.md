# Legal long keys exhaust the heap (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** 20 transactions of 7,500 keys, or 60 of 500, with columns of 8,000 bytes ended nodes of 512 MiB in 7 runs of 7. With the same bytes in the values they did not.

**Cause.** Not proven. Two heap dumps had about 60 MiB each of locks and of log entries, and 27 to 42 MiB of requests. These have separate budgets, and commits and rollbacks carry each key again.

**Fix.** None has been tried, for lack of time. They may need one budget.

**Test.** `known-issues/limits/long-keys-kill-nodes.sh`, expected to fail.

**Cost.** None.
