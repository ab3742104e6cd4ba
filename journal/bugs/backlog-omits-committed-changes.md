# `backlog` was 0 after a commit whose run had not begun

**Group.** A stale or partial view was trusted.

**Found by** a tester (a model), on real nodes.

**How it showed.** A program committed a page with one other key, and waited until the backlog was 0. For 12 to 22 of 40 pages the wait ended before the run.

**Cause.** A commit is acknowledged once its primary is decided. Another key notifies only when its own lock is committed, up to a second later, or several if the client has died.

**Fix.** A survey of the buckets sets `AskBacklog.settle`. Each leader then asks the primaries of the locks that concern an observer, ends those that are decided, and answers once that is applied.
It waits for no undecided transaction. Python's surveys are made by a node, with the same code.

Counting the locks would have counted uncommitted changes, and some keys twice. Waiting until there are none, as `awaitIdle` does, never ends under load. Neither was built.

**Test.** `ShelfFaultsTest.aSurveyCountsACommitWhoseLockIsLeft`.

**Cost.** In each survey, a bucket asks one question for each transaction with such locks in it, and waits for its log. It was not timed. Leaders of 0.5.0 answer as before.
