# A huge bucket's pieces for S3 were kept on the heap

**Group.** Memory or size had no bound.

**Found by.** A model, by reading the code.

**How it showed.** A piece is 1/1500 of what has been sent, so at 100 GiB each of four parts would hold 68 MiB. No bucket of that size was run.

**Cause.** A piece must be kept until the server has it, and a file may have only 10,000.

**Fix.** What a piece has beyond 8 MiB waits in a file without a name, in Java's temporary folder.

**Test.** `ArchiveTest.aLargePieceTakesNoMoreMemoryThanASmallOneAndCanBeSentAgain`: 160 MiB were allocated for a piece of 40 MiB without the fix.

**Cost.** Buckets above 12 GiB need room in that folder.
