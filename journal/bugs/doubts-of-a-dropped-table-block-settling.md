# A dropped table's doubts kept the others from being settled

**Group.** A rule missed a path or another feature.

**Found by** a model that tested tables, before the release.

**How it showed.** After a recovery left an undecided write in a table, and that was dropped, `doubts apply --all` failed with "has been dropped".

**Cause.** A key with no value is not swept, so it stayed on the list, and the command tried to write it.

**Fix.** Such keys are passed over, and end with the rest. `TableFaultsTest.aDroppedTablesKeyHasNoDoubtToSettle` shows it.
