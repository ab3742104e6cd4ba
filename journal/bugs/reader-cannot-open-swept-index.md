# A reader could not open an index whose number of rows had expired

**Group.** A rule missed a path or another feature.

**Found by** a model tester. With a certificate that may only read, opening the index failed, even with the right number.

**Cause.** An opener that finds no number stores it, which takes the right to write.

**Fix.** If the number [fits what the rows hold](purged-queue-hides-items.md) and only its commit is refused, the opener goes on.

**Test.** `LimitedClientsTest.aReaderOpensAnIndexWhoseNumberOfRowsHasExpired`, which failed without the fix.

**Cost.** A reader that opens an index which never existed finds it empty, as a writer does.
