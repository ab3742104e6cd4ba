# A combiner with a slow listener never folded

**Group.** A deadline was missing or wrong.

**Found by** a model tester. At 25 ms for each change, a fold of 5,000 keys passed its deadline, and the next took the same keys.

**Cause.** Folds halved only after breaking a limit.

**Fix.** They also halve at a deadline. In Java the worker says so at once, since a listener that ignores its interrupt returns only after the next fold has begun.

**Test.** `SlowFoldTest`, and its twin in `test_recipes.py`. Both failed without the fix.

**Cost.** None. Each halving still takes one deadline to find.
