# `locks`, `slow` and a recovery's report printed internal keys as they are stored

**Group.** A report or advice was wrong.

**Found by** a model that tested [the marks](row-marks-take-no-turns.md).

**How it shows.** The lock on a mark of `deleteRow`, or on a notification, was under the row `\xfflhnote\xff`, with the user's row somewhere in the column.

**Cause.** They took a key's stored row and column for its name.

**Fix.** They show the user's key, with `[whole row]` or `[observer NAME]` in the column.

**What it leaves.** The primary of a sweep or of a transaction with very long keys is about no one key, and is shown as it is stored. So is a notification in the console's locks.

**Tests.** `MovingInTest.locksAndSlowNameAMarkByItsRow` and `RecoveryReportsTest`.
