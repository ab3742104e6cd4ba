# A recovery from a fresh copy lost notifications, and handled others twice

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on fb74f9a6.

**How it showed.** A repair's copy was installed, and the other replicas died before its log had caught up. After `recover`, 1,113 of 5,000 pages were
never indexed, 205 were counted twice, and the backlog never drained. All had been written before the period in doubt.

**Cause.** The fix for [slow copies](slow-copy-stops-clean-up.md) let a copy's rows run ahead of its state. Only the log made the two agree, and a
recovery has no log to catch up from. No release had this.

**Fix.** That fix is undone, so a copy is one snapshot again.

**Test.** The tester's script. `RowsContract` demands that an export shows one moment.

**Cost.** The slow copy is a known issue again.
