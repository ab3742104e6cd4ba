# A survivor that had missed over 1,024 sweeps served the keys of named tables

**Group.** A rule missed a path or another feature.

**Found by** a model tester, by reading, as the sibling of [another bug](refill-serves-half-in-a-named-table.md). It was not shown on real processes.

**How it showed.** In a unit test, the rule for such a bucket refused an old key of the default table, and not that of another. A forgotten sweep may have deleted either.

**Cause.** The rule had the form of a deletion of all keys, and a deletion is for one table.

**Fix.** A rule can say that it is for all tables, and both now do.

**Test.** `RevivedKeysTest.aSurvivorThatMissedTooManySweepsIsInDoubtInEveryTable` failed without it.

**Cost.** One field, which nodes of 0.7.0 ignore. A rule that 0.7.0 made stays as it was.
