# A deletion that ended while a recovery was recorded was forgotten

**Group.** Late, repeated or concurrent work.

**Found by** a model, by reading, during work on 0.4.0.

**How it showed.** In the simulator: one bucket does its part of a `delete` and is lost, with a survivor that has missed it. The other bucket does its part while the recovery's
plan is on its way to the control group's followers. The `delete` is done, and the rebuilt bucket has its keys again.

**Cause.** A recovery repeats the deletions that its plan lists as done, and those that still run start over. One that ended after the plan was made, and before it was applied, was neither.

**Fix.** The plan also lists those whose end has only been drafted, and no job is reviewed while a new plan is being recorded.

**Test.** `LostSweepsFaultsTest.aDeletionThatEndsWhileTheRecoveryIsRecordedIsNotForgotten`, which fails without the fix. It reaches the second half. An end in the very tick of the plan has no test.

**Cost.** Jobs stand still for one commit of the control group in each recovery.
