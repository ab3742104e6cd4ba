# An incremental backup exhausts the heap

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** An incremental backup of 500 values of 1 MiB to S3 ended a node of 512 MiB.

**Cause.** After a few small pages, `Pager` asked for 256 at once, for each part. Each could have 2 MiB.

**Fix.** That shortcut is gone. A scan reads 16 pages ahead, and a part of a backup 4.
[Later](skipping-backup-exhausts-heap.md), a part read only one.

**Test.** `PagerTest`: without the fix it held more than 16 pages.

**Cost.** `changes` over many buckets, and backups, have fewer requests under way. Not measured.
