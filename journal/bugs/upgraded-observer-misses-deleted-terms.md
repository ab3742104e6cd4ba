# An upgraded observer missed the deletions of terms

**Group.** A rule missed a path or another feature.

**Found by** a model tester. An observer of 0.6.0 kept a copy of an index. Ten terms were deleted between the upgrade and the new definition, and stayed in the copy for good.

**Cause.** The rising feature level silenced every observer for recipes' keys. To ask for them again took a drop, which discards what is pending, and a backfill knows only of keys that exist.

**Fix.** The observers of 0.6.0 go on hearing what they heard. They are listed beside the definitions, which stay equal for old workers' `define`.
And `defineWithRecipes` widens an observer in place. A later `define` repeats it and never narrows it, since every worker calls that as it starts.

**Tests.** `ObserverCatalogTest`, and `SparedRecipesTest.anObserverComesToHearOfThemWithoutLosingWhatIsPending` with its twin in Python.

**Cost.** Both need feature level 8. An observer of 0.6.0 that does not want terms must be dropped and defined again. A backup does not keep the list, so one that wants them should still be widened.
A worker of 0.7.0 without the admin certificate must repeat a widened definition exactly.
