# A backup with `--skip-unavailable` ended a small node

**Group.** Memory or size had no bound.

**Found by.** A model, by reading the code. Then on real processes.

**How it showed.** With 110 values of 8 MiB, a node of 512 MiB ran out of heap in the backup's first seconds.

**Cause.** Each of four parts read 16 pages ahead, so that the pages of a lost bucket would wait out their timeouts together.

**Fix.** A part reads one page ahead. A scan remembers the bucket that it last skipped, and skips the rest of it without asking, so a lost bucket costs one timeout.

**Test.** `BackupMemoryTest`: the node ended without the fix.

**Cost.** A bucket that returns during a scan stays skipped to its end. Backups of small clusters overlap fewer reads, which was not measured.
