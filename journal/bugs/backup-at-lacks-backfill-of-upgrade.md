# `backup --at` lacked a backfill that began before an upgrade had ended

**Group.** Two releases met.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With no fault. A backfill and a hold began while one node still had to be upgraded. The backup of that hold exited 0, and in the restored cluster 1,125 of 3,000 pages never got a run.

**Cause.** An ended backfill counted only if it had the timestamp of its end, which one from below feature level 4 lacks.

**Fix.** Its last lease stands in for that.

**Test.** `BackfillTest.oneThatBeganBeforeAnUpgradeCountsUpToItsLease`, which fails without the fix.

**Cost.** A backup of a snapshot up to 4 s after such a backfill's end notifies of its keys again. Before the upgrade has ended, it is refused: `BackfillEndTest` shows the cause, and is expected to fail. Below feature level 4, nothing records the end.
