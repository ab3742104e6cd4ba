# A refused `Combiner.add` counts in part

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** In a transaction at its limit, `add` threw `LimitExceededException`. After a commit and a repeat, 21 of 40 counts were wrong.

**Cause.** It wrote one record for each queue, and those before the refused one stayed.

**Fix.** On any failure it replaces the records that it has written by deletions, which always fit. It sets a record's trigger first, so no record is
left without one. It also refuses a reserved row, at which the fold would have failed for ever.

**Test.** `WholeOrNothingTest.aRefusedAdditionAddsNothing`. Without the fix some counts were 1.

**Cost.** None.
