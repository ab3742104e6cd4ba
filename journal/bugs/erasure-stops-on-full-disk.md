# Erasure stops on a full disk

**Group.** Disk space was not counted or not freed.

**Found by** a model, by reading.

**How it showed.** A deleted value was still in a table after a day with only the reserve free.

**Cause.** Erasure did nothing within the reserve, though it blanks values in place and its compactions are bounded by the room.

**Fix.** It goes on while one stage is free.

**Test.** `ErasureTest.aFullDiskIsErasedToo` found the value without the fix.

**Cost.** None measured.
