# A backfill's count can lack a former leader's step

**Group.** A stale or partial view was trusted.

**Found by** the simulator: seed 100023 on 411215b8, during work on 0.4.0.

**How it showed.** A backfill was done with 13 keys, and had notified of 14. The last had been written again since the backfill began, so its observer had one needless run. No key was left out.

**Cause.** A step reads its page at a start that can be a second old, or is a former leader's. It then sees a key as due that the bucket's leader has already found rewritten, and reported its part without.
A deletion would meet a conflict there. A backfill writes only a trigger, which conflicts with no write of its key.

**Fix.** The prewrite of a backfill's trigger now meets the conflicts of its key too: a lock, or a version after its start. So either the step is refused, or its lock comes before the
writer's, and a step that sees the new version waits for it. Other triggers still never conflict. Only the leader decides this, so the log is as it was.
A version more than five minutes after the start is no conflict: nodes up to 0.3.0 accepted such timestamps, and the backfill would never end.

**Test.** `BackfillCountTest`. Its first two cases failed without the fix. The third guards the version in the future.

**Cost.** A backfill's step is taken again, with half the keys, if one of them is written meanwhile, as a deletion's is. It may read the rows once more for each key.
A tester, a model, saw backfills under hot writers take 52-66 s against 24-40 s before, and with faults 72-113 s against 14-22 s. The machine was overloaded, and the write rates differed between the runs.
The fix also let [dying writers starve a backfill](sweep-starves-behind-dying-writers.md).
