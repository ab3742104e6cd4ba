# A file of values that is deleted under a running node ends it later

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, at 40ef9f77. No answer was wrong, and the node started again.

**How it showed.** The node served on from the open file. Once its values were overwritten and the cleaner freed it, the node ended with a `NoSuchFileException`.

**Cause.** `FreedFiles` asked for the size of a file that was only to be deleted.

**Fix.** It is told the size, and a missing file counts as freed. Files are now also opened as they are used. One that is missing then is opened empty, as at a start, so its values are mended from other replicas.

**Test.** `ValueLogTest.aFileThatIsDeletedFromOutsideReadsAsDamageAndCanBeFreed`.
