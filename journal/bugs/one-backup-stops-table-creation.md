# After one backup, 512 drops stopped the creation of tables

**Group.** Memory or size had no bound.

**Found by** a model tester, on real processes.

**How it showed.** With no table left, `table create` said that too many were dropped lately, for as long as the backup's hold lasted: eight days.

**Cause.** A dropped table's entry stayed until no list of changes could begin before its end, only so that a namesake could be recognized. The catalog has 512 entries.

**Fix.** Beyond 128 dropped tables, an entry goes once no snapshot has its keys. Later tables inherit the time of the last that went. A hold of a whole snapshot does need the entries, for backups, and the refusal names it.

**Test.** `NamesakesTest.aHoldOnDeletionsDoesNotLimitDropsAndItsChangesAreStillRefused`.

**Cost.** After so many drops, a reader whose cursor is older than a new table may be told to start from 0, which gives the same keys.
