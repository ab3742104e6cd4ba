# Importing an export in parts loses a running combiner's additions

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on 90e707d2.

**How it showed.** Four parts were imported one after another while a worker ran. The numbers added up to 1,054, not 1,100. One import of the same
lines was right.

**Cause.** Each import ends by notifying the queues that it wrote. The fold adds to numbers that a later part then overwrites, as an import does with
any key.

**First fix.** An import refused the first line of a combiner's queues while that had workers. It missed a worker that was started between two imports, or had been paused or cut off for 3 s.

**Fix.** Imported additions are [parked](../parked-additions.md), and no worker folds them until `import --finish`. The count of workers is gone from the import.

**Test.** `WholeOrNothingTest.aWorkerFoldsNothingIntoNumbersThatALaterFileOverwrites`, with a worker that runs throughout and one that starts between the files. Without parking, each had folded before the number came.
It replaces a test that demanded the refusal, and the script of the known issue. `additionsOfSeveralImportersAreFoldedOnceThoughImportsAndTheirFinishAreRepeated` has two importers at once.

**Cost.** A file with additions needs `--finish`, even if it is the only one.

**Not covered.** An import still overwrites what others write meanwhile, such as a running application's own additions to a number that has yet to be imported.
