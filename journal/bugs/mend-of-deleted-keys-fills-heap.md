# A mend of deleted keys fills the heap

**Group.** Memory or size had no bound.

**Found by** a model tester, on three real nodes.

**How it showed.** A node of 512 MiB was down while the others cleaned up a deleted row of 500,000 columns, and lost the end of a table. It then ran out of heap at every start.

**Cause.** Only the donor's rows bounded a page. It had none, so the page was the whole hole, and the asker put all its own keys there into one set.

**Fix.** The writer ends the span after 8 MiB of its own keys. The rest stays a hole, and is asked for next.

**Test.** `DamagedRowsTest.aMendTakesOnlyAsManyDeletedKeysAtOnceAsTheHeapHasRoomFor`.

**Cost.** The donor may send the same page several times.
