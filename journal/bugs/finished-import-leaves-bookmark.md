# `import --resume` skipped lines though nothing had been interrupted

**Group.** A record was missing or forgotten.

**Found by** a model tester, on real processes, at 821164de.

**How it showed.** The importer's own disk was full for a moment. The import warned and succeeded. A later `import --resume` of the same file skipped its first 4,000 lines.

**Cause.** After a failed save the bookmark forgot its file's name, so the end of the import did not delete what an earlier save had left.

**Fix.** It keeps the name, and only stops saving.

**Test.** `BookmarkTest.aFinishedImportLeavesNoneThoughASaveFailed` failed without the fix.

**Cost.** None.
