# A recovery listed a transaction whose primary's bucket was not lost

**Group.** A rule missed a path or another feature.

**Found by** the simulator, on c97ef0a4.

**How it showed.** Seed 11508, the only failure of the 8,000 from 10,000 on: "1887436824095490519 is listed, though its primary's bucket was not
lost". The transaction had never locked its primary, and the report said that it may have been acknowledged.

**Cause.** The product. The primary's bucket had a lock of another, listed transaction, so the recovery raised its horizon. It then answered "too old"
to the rebuilt bucket's question, which came a moment later, although it had cleaned up nothing.

**Fix.** A recovery's question is too old only below the safe point, or if the primary's own bucket was rebuilt.

**Test.** `RecoveredOutcomeFaultsTest.aSoundPrimaryThatHasGivenUpItsOldSnapshotsStillDecides` listed it without the fix.

**Cost.** None.
