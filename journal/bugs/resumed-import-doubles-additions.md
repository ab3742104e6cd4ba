# A resumed import doubled a combiner's additions

**Group.** A record was missing or forgotten.

**Found by** a model tester. `import FILE --finish` was interrupted while it finished. With `--resume` it exited with 0, and up to 14,980 of 20,000 counts were 2 and not 1.

**Cause.** The bookmark was deleted after the last line, before the finish. So the second run began at line 1, and queued records that had been folded.

**Fix.** The bookmark is saved after the last line, and deleted only when the command has ended. A damaged one is refused, since folds may have begun.

**Test.** `BulkCommandsTest.anImportThatFailedAsItFinishedIsNotRepeated`.

**Cost.** None. Importing a file anew after its finish still brings its additions anew.
