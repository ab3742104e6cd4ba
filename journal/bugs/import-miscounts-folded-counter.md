# An import doubled or lost a counter's sum

**Group.** A rule missed a path or another feature.

**Found by** a model tester's reasoning, and then shown by tests. An import of a dump from before a `Counter`'s first fold counted its additions twice. A live import left the dump's sum out if a worker had folded.

**Cause.** A fold wrote its sum into the empty column, whether the row had that or not.

**Fix.** It writes into the row's first column, in both languages. Readers of every release sum all columns. `fold` returns one less the first time, and nothing else is paid.

**Tests.** `ImportedRecipesTest` and Python's `test_recipes.py`, which failed without the fix.

**What it leaves.** An import overwrites the first column, and so undoes the later additions that were folded, but not the others. To undo them all, delete the row first.
