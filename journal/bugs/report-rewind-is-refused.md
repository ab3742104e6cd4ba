# A recovery's report advised a rewind that is always refused

**Group.** A report or advice was wrong.

**Found by** a model tester, on 90e707d2.

**How it showed.** The printed command exited 2 with "too old", and the bad values stayed.

**Cause.** A rebuilt bucket has no history from before the recovery.

**Fix.** The report says that it can't be repeated, and to write those keys again. The rewound values went with the lost disks, as any write in doubt
may.

**Test.** `RecoveryReportsTest` was written with the fix. The script now finds no command to run, and exits 2.

**Cost.** None.
