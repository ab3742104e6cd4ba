# Deletions use up the reserve

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on 0.3.0.

**How it showed.** Deleting keys of 900 bytes on a full disk took the free space from 283 MiB to 2. Nothing was ever freed.

**Cause.** Deletions were admitted without limit. Each writes its key twice, and twice more as tombstones, before a compaction frees anything.

**Fix.** Deletions [wait](../reserve.md) once they have logged a quarter of what is free, until the rows have nothing left to free. Tombstones are written a quarter of the free space at a time, and compacted in between.

**Test.** `ReserveTest.deletionsWaitUntilTheEarlierOnesAreFreed`, and `ShortOfRoomTest`'s case of long keys. Without the fixes, no deletion was refused, and all tombstones were written at once. The tester's script ended with 224 MiB free and the deletion under way. It was not watched to its end.

**Cost.** On a full disk, a large deletion goes in rounds of over a retention time each, and a client may time out meanwhile. Frames have a new flag, from feature level 4.
