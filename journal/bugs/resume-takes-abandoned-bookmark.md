# `import --resume`, run as advised, went on from an abandoned import

**Group.** A report or advice was wrong.

**Found by** a model tester. An import ended at a bad line, and its keys were deleted. A new import of the mended file failed at once, since the oracle was away, and advised `--resume`. That exited with 0, and half of the keys were missing.

**Cause.** A new import replaces an older one's bookmark only once it has reached the cluster, whose generation is in the file's name.

**Fix.** An import that fails before then says that nothing was imported, and to run the same command again. To delete the bookmarks of that input for all clusters would spoil the resumption of an import elsewhere.

**Test.** `BulkCommandsTest.anImportThatCouldNotBeginDoesNotAdviseToResume` failed without the fix.

**Cost.** None. Whoever gives `--resume` all the same still goes on from the older import, since nothing tells that its keys were deleted.
