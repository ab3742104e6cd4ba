# A full disk kept garbage that punching could not free

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, in tests of the rows, before any release had it. No answer was wrong.

**How it showed.** With 40 MB of values of 2 KB, 18% of garbage and a disk that refused writes, a restarted node freed nothing, for good. With values of 5 KB it freed a sixth of the garbage.
And while there was no room to move, the cleaner surveyed the same tables again in every call.

**Cause.** After a start the cleaner takes all values for long until some are written, and a full disk gets none. So it punched, and then emptied only files that took 1.25 times what was needed, where moves alone went on to 1.1.
Files that it had no room to empty were forgotten, and so were found again by another pass.

**Fix.** While writes are refused, 1.1 is enough. Files that wait for room are remembered.

**Tests.** `PunchingTest.aFullDiskGetsBackWhatPunchingCannotFree` and `passesEndWhileThereIsNoRoomToMoveAndTheMovesComeWithIt`.
