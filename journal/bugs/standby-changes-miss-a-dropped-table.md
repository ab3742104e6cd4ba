# A standby's list of changes missed the drop of a table

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes.

**How it showed.** A reader with a hold at a standby copied a table by `changes`. The source dropped it and created it again. Once the source had cleaned up, the list was "complete", with no deletion of the old keys.

**Cause.** The refusal needed the dropped table's entry. The source removed that by its own holds, and the standby copied the source's catalog.

**Fix.** A table's own entry says until when its name may have meant another. The standby also notes that from what it has seen itself.

**Test.** `NamesakesTest.aStandbyKnowsOfANamesakeThatItsSourceHasForgotten`.

**Cost.** A reader at a standby whose cursor is from before some table's drop may be told to start again from 0 for another table, if that was created later still.
