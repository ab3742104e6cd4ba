# Tiny tables stop all writes while no compaction fits

**Group.** Disk space was not counted or not freed.

**Found by** a model, when `TightDiskTest` hung during work on 0.4.0.

**How it showed.** With no room for a compaction, a write waited inside RocksDB for half an hour.

**Cause.** Each flush added a table of a few KiB to level 0, and RocksDB stops writes at 60 of them.

**Fix.** With under about 16 stages free, the count of tables stops no write. The room itself bounds them.

**Test.** `ShortOfRoomTest.flushesGoOnWhileNoCompactionFits`. Without the fix, the run that included it did not end within 120 s.

**Cost.** Reads may have to look in more tables until there is room. Not measured.
