# A Java combiner leaked an entry for each fold in which additions cancelled

**Group.** Memory or size had no bound.

**Found by** a model tester of [the fix for slow folds](slow-listener-never-folds.md). After 30 s of +1 and -1, an idle worker held about 3,000 keys in place of 256.

**Cause.** A fold notes its size, and removes the note only if that is still its own. It compared with the size after the zeros had been dropped.

**Fix.** It keeps the size that it noted.

**Test.** `SlowFoldTest.aFoldWhoseAdditionsCancelLeavesNoNoteOfItsSize`, which fails without the fix.

**Cost.** None.
