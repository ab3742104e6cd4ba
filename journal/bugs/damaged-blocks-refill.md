# The damaged data keeps the room that the refill needs

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on 0.3.0.

**How it showed.** After one flipped bit, on a disk of 1.8 times its data, the refill filled the disk and stopped for good.

**Cause.** `damaged/` waited for the refill, and the refill for room.

**Fix.** A full node deletes `damaged/` once each of its groups is refilled, or has just been told by its leader that a proven majority has all commits without it.

**Test.** `ReserveTest.damagedDataGivesWayOnlyWhileTheOthersAreSafeWithoutIt` checks the decision, which never came without the leaders' word. Only the tester's script covers the deletion itself. It had to look for the damage in the node's log, since the folder was gone before it looked.

**Cost.** On such a disk, the damaged files are gone before anybody can examine them. It needs feature level 4.
