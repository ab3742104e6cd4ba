# The shelf's serials differ between replicas after an upgrade

**Group.** Two releases met.

**Found by** a model tester, on the fix, before any release had it.

**How it showed.** A 0.3.0 cluster was restored, grew, and was upgraded. Once a backlog reached the shelf and a node was stopped, 1,564 of 20,343 keys
never got a run, and 1,509 got two.

**Cause.** The fix for spilled notifications brought it. A restore's steps raised the shelf's serial even before the shelf was in use. A replica that
replayed those entries counted them, and one that had them in a checkpoint of 0.3.0 did not. So their shelved rows had different keys.

**Fix.** The serial stays at 0 until the shelf is in use. By reading, every other change of the shelf already waited for that.

**Test.** `ShelfTest.entriesFromBeforeItsUseLeaveReplicasEqual`. Without the fix the two states differed.

**Cost.** None.
