# A rule for a column deleted an index's terms

**Group.** A rule missed a path or another feature.

**Found by** a model tester. The manual's `expire set old-pages --column-prefix content` deleted the terms "contents" and "contention" from an `Index`, and an observer of `content` ran for them.

**Cause.** A term is a column, and prefixes knew nothing of recipes. The same held for `delete`, `rewind` and backfills, for a queue's `due:` columns, and for a row prefix such as `page` beside an index named `pages`.

**Fix.** [Sweeps and observers spare the recipes' keys](../recipe-keys.md) unless they ask for them.

**Tests.** `SparedRecipesTest`, `RecipeKeysTest`, and the simulator's rows that stand for an index's, with the plants `sweep-takes-recipes` and `observer-hears-recipes`.

**A sibling, found by reading.** A recovery skipped a deletion if a later rewind's prefixes covered it. But a rewind of `c` had not brought back `combiner:x:`, so those keys could return. `SweepPlans.takesAllOf` now decides that.
