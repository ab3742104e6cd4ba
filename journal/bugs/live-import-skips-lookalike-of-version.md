# A live import left out keys that only looked like versions

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, before any release had it. A worker wrote its own column `tel@`, and the import left out the unchanged `tel@491701234567`.
And once one file had brought the second, another file's `tel@` was left out as changed. Both imports exited with 0.

**Cause.** The import knew a [head](../newest-version.md) by its name. It also wrote each such column, or its deletion, so as to conflict with workers.

**Fix.** A head counts by its value. A deleted one has none, so `Versions.delete` also deletes number 0, and the import asks for that.
It no longer writes a column that is a user's, and takes its own deletion of an absent one for no change.

**Test.** `ImportedRecipesTest`, which failed without the fix. It costs one more key for each deletion, and a second read of the heads in each batch that has such columns.
