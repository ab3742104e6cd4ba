# `status --table` said "1 keys"

**Group.** A report or advice was wrong.

**Found by** a model in [a newcomer's trial](../manual.md#a-newcomers-trial-of-070).

**Cause.** The line had no singular.

**Fix.** It has one. The counts of `verify`, `doubts`, sweeps and backups keep their one form, as scripts may read them.

**Test.** `TablesTest`.
