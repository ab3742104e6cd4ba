# A restart forgets that much was deleted

**Group.** A record was missing or forgotten.

**Found by** a model tester, on 0.3.0.

**How it showed.** After 60% of the small values were deleted and the node restarted, the tables stayed at 174 MiB, against 77 without the restart.

**Cause.** The count of deleted bytes that asks for the compaction was only in memory.

**Fix.** It is saved with each checkpoint, and lowered only once the compaction has ended.

**Test.** `ShortOfRoomTest.aRestartDoesNotForgetThatMuchWasDeleted`, which timed out without the fix. A first version with 10,000 rows passed without it, and was enlarged. The tester's script ended at 81 MiB.

**Cost.** A new key in the state, `deleted`. A folder without it counts from 0.
