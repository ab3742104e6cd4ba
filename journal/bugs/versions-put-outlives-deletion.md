# A put of `Versions` did not conflict with a deletion

**Group.** A rule missed a path or another feature.

**Found by** a model tester, by reading.

**Cause.** `delete` deleted the numbers that it found, and a concurrent `put` wrote the next. With fewer versions than are kept they shared no key, so both committed. The numbers begin anew after a deletion, so such a put could also miss a third one's, and hide it though that committed later.

**Fix.** `delete` also deletes the next number, in Java and Python.

**Tests.** `MergesAndVersionsTest.aPutConflictsWithAConcurrentDeletion`, and its twin in `test_recipes.py`.
