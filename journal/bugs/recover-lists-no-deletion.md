# `recover`'s list of writes in doubt has two gaps (open)

**Found by** a model tester who read the change that added the list. A torn move left its value in neither row, and the deleted row was not listed. After two recoveries before a refill, a torn transfer was in neither report.

**Causes.** `SurvivingWrites` reads the changes since 0, which have no deletions, and any other earlier cursor is too old after a recovery. It also goes only by the last recovery's losses.

**No fix has been tried yet.** The first needs a way to read deletions across a recovery. The second should start the time at the backup of any refill that the command has made.

**Tests.** `known-issues/operator/recover-lists-no-deletion.sh` and `second-recovery-shortens-doubt.sh`, which are expected to fail.
