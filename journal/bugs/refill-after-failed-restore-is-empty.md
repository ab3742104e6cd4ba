# A refill after a failed restore loaded nothing

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, during work on 0.4.0. The fix in [swept-keys-come-back](swept-keys-come-back.md) had brought it.

**How it showed.** A cluster was cleared with `delete` and restored into. Two nodes were lost as the restore ended, so it failed and advised a refill. That exited 0, and left 349 of 2,000 keys out for good.

**Cause.** A refill leaves out the keys of deletions since its backup, unless a whole restore has brought them back. Only a restore that was done counted, though one that fails for a lost bucket has opened all the others.

**Fix.** `Restorations.hasOpenedWhole` goes by the phase. Its two siblings use it too: a bucket that a later recovery sets back to before such a restore is closed, and the mark of 0.2.0's restore is ignored after it.

**Test.** `LostSweepsFaultsTest.aDeletionThatMadeRoomForARestoreTakesNothingFromItsRefill`, which fails without the fix. `OldRestoreTest` has the mark's case, and its jobs now have a phase. The other sibling has no test.

**Cost.** None.
