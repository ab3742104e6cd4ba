# `Versions` hid the newest value

**Group.** A rule missed a path or another feature.

**Found by** model testers, on real processes:

- Two concurrent puts both committed if one found the row deleted, and `get` gave the earlier.
- A live import hid a worker's put, and undid its deletion.
- An import from a backup left the bad version as the newest.

The model that fixed them found by a test that a running rewind hid a put in the same way.

**Cause.** A put wrote the highest stored number plus one, and nothing else stood for the key as a whole.

**Fix.** Every put and deletion writes one fixed column, which imports go by, and numbers begin at the time. The [design](../newest-version.md) has the options and costs.

**Tests.** `MergesAndVersionsTest`, `ImportedRecipesTest` and Python's `test_recipes.py`, which failed without the fix.
