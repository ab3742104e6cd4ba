# `changes` gives a reserved row

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** A transaction of 60,000 puts gave 60,001 changes. The extra one was the deletion of its stand-in primary.

**Cause.** Only the client knew the stand-in's row. Nodes hid the observers' keys, and took this for a user's.

**Fix.** `ReservedRows` in `protocol` names both kinds, and `Scans.shows` hides both.

**Test.** `WholeOrNothingTest.changesLeaveOutTheStandInOfALargeTransaction`. Without the fix it counted 601.

**Cost.** None.
