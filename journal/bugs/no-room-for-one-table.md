# With less room than one table, deletions free nothing

**Group.** Disk space was not counted or not freed.

**Found by** a model, when `TightDiskTest` did not end.

**How it showed.** With three quarters of the largest table free, all rows but one were deleted. The bytes in use rose from 64 MB to 73, and stayed there.

**Cause.** A table must be rewritten to lose a row, and even cutting it up needs room for its size. The reserve keeps that room from the node's own writes, but not from another program.

**Fix.** `SpareRoom` holds it in the file `current/spare`. The file goes when a refused compaction has no piece that fits, and comes back once three times its size is free beyond the reserve.
To let the compaction begin in the hope of a small output was not built: it helps only if most of the table is dead, and a wrong guess stops all flushes.
Nothing helps against a program that takes each byte that comes free. No room is held for a flush, or for tables under 4 MiB.

**Test.** `TightDiskTest.deletionsMakeRoomWhereTheLargestTableDoesNotFit` was an expected failure. It now has the class's time limit instead of its own 8 s, waits for the spare file, and counts that as in use.
The case of room that goes in mid-compaction was skipped after six misses. It now holds the compaction at its first table until the node abandons it, and never skips.

**Cost.** A file of 4/3 of the largest table, plus as much again or a stage, whichever is less. It holds no data, and a folder without it opens as before.
