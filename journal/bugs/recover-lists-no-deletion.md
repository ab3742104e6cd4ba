# `recover`'s list of writes in doubt had two gaps

**Group.** A report or advice was wrong.

**Found by** a model tester who read the change that added the list. A torn move left its value in neither row, and the deleted row was not listed. After two recoveries before a refill, a torn transfer was in neither report.

**Causes.** `SurvivingWrites` read the changes since 0, which have no deletions, and any other earlier cursor is too old after a recovery. It also went only by the last recovery's losses.

**Fix.** The list now asks for what is still stored of the changes since its time, which is never too old. It sends that beside a cursor of 0, so a node of 0.5.0 answers as before.
The time begins at the backup of any refill since the recovery, whichever recovery had left that range waiting.

To ask for ordinary changes and skip the buckets that refuse would have left out the rebuilt ones, and all of them after the retention time.

**Tests.** `RecoverCommandTest.theReportNamesDeletionsToo` and `SurvivingWritesTest`.

**Cost.** None: the command now gets only the keys that have changed since that time.

**Not covered.** A deletion that clean-up has removed is on no disk. If the first of two recoveries also had a survivor whose doubt began before the backup, only that recovery's own table gives the earlier time.
