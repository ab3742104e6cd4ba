# A refused `standby start` hid the promotion before it

**Group.** A report or advice was wrong.

**Found by** a tester, which is a model, on real processes.

**How it showed.** `standby status` said "abandoned" and had lost the snapshot, `promote` failed, and `abandon` succeeded though the keys stayed.

**Cause.** They took the newest job, which was the refused one.

**Fix.** They pass over jobs that failed before they could load anything.

**Test.** `RepeatedCommandTest.aRefusedStartLeavesAStandbyPromoted`.

**Cost.** None.
