# Deleting a tenth frees nothing on a full disk

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on 0.3.0.

**How it showed.** 76 MiB of large values were deleted, and not a byte returned. Small values had the same fault, below a fifth.

**Cause.** Cleaning waited for a sixth of a range, and compaction for a fifth of the tables, however full the disk was.

**Fix.** A disk that is short of room cleans every value file that is older than the last deletion, most garbage first, until the deleted bytes are found. It compacts its tables after any deletion.

**Test.** Two cases of `ShortOfRoomTest`, which timed out without the fix. In the tester's script the values went from 807 to 726 MiB, and puts resumed.

**Cost.** On a full disk, a small deletion may rewrite all data once. Not measured at size.
