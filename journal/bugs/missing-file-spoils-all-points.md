# One missing file spoiled all later restore points

**Group.** Two cases were taken for one.

**Found by** a model tester, who removed one file of a continuous backup. Points went on being added, and none could be restored. `status` did warn.

**Cause.** Damage brings a new full copy, but a missing file threw another exception than a garbled one.

**Fix.** A missing file is damage too.

**Test.** `DamagedPointsTest.soIsOneThatHasLostAnotherFile` failed without the fix.

**Cost.** None.
