# A file of values that is deleted under a running node ends it later

**Open.** **Found by** a model tester, on real processes, at 40ef9f77. No answer was wrong, and the node started again.

**How it showed.** The node served on from the open file. Once its values were overwritten and the cleaner freed it, the node ended with a `NoSuchFileException`.

**Cause.** `FreedFiles` asks for the size of a file that is only to be deleted.

**Fix.** None was tried, for lack of time. A missing file could count as freed.

**Test.** `FreedFilesTest.aFileThatIsGoneIsFreedAlready` is expected to fail.
