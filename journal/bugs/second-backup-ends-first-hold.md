# One backup ends another's hold

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on 0.3.0. The case of two incremental backups was found by reading.

**How it showed.** One snapshot was backed up to two places. The first command was killed and the second finished. `--resume` of the first was then too old.

**Cause.** The hold was named after the timestamp alone. Likewise, two incremental backups of one parent both relied on that parent's hold, which the first to finish released.

**Fix.** A running backup has holds of its own: `backup-ID`, and `backup-ID-since` for the deletions since its parent.

**Test.** `LateBackupWorkTest`, with a case for each: without the fix no hold was left.

**Cost.** The holds have new names, and an incremental backup takes one more while it runs.
