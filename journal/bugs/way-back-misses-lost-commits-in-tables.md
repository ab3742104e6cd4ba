# After a promotion, `changes` listed none of the commits that tables had lost

**Group.** A report or advice was wrong.

**Found by** a model tester, on real processes.

**How it showed.** A standby was promoted without 100 keys of a table. At the old source, the manual's `changes --from CURSOR` printed "0 changed, complete".

**Cause.** The command covers one table, and only `export` said so.

**Fix.** `changes`, `scan`, `count` and `export` share one note on standard error, which names the other tables unless `--table` is given. The manual's step names them too.

**Test.** `ReplacedTablesTest.aCommandThatCoversOneTableNamesTheOthers`.

**Cost.** One question to a node for each of those commands.
