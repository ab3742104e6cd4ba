# A sweep starves behind a key whose writers keep dying

**Group.** Work starved, or waited in a circle.

**Found by** a tester, a model, on a real cluster.

**How it showed.** One writer after another locked a key and died. A backfill had not ended after 30-60 s in 4 runs of 4, and ended about 2 s after the writers stopped. `delete` did the same on 0.3.0.

**Cause.** A step's scan waited out one dead lock, and the next writer locked the key before the step's prewrite. Nothing committed, so the key stayed due, and all behind it in the bucket waited.
A backfill has met such locks since [its trigger conflicts with a write of its key](backfill-count-lacks-late-step.md).

**Fix.** A step that failures have shrunk to one key takes a turn on it, after its scan and only for its commit. Turns are advisory, so all conflicts are checked as before.
The tally stays the primary. A lap takes no turn, since it must not wait for a lock.

**Test.** `StarvedSweepTest`. Both cases had not ended after 60 s without the fix.

**Cost.** One more request for such a step, and the key's writers wait for its commit. It is still slow to get there, since a step of 1,024 keys must fail ten times: about 30 s in the test, and 36 s in the tester's case. That took 1-6 s on 411215b8, where a backfill met no locks.
