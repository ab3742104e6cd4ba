# `doubts keep --all` let a hold serve a torn value that had been overwritten

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, after 0.7.0.

**How it showed.** The operator took a hold, repaired the torn key, and ended with `keep --all`. The hold then showed 100 and 40, and a backup at it saved them.

**Cause.** The word ended the rules for all snapshots, though it accepts only the values that keys have by then.

**Fix.** The word takes a timestamp. The table keeps its rules for earlier snapshots, and buckets their marks, until the safe point has passed it. [Readers of changes go on](../doubts-for-every-reader.md#snapshots-from-before-the-word-to-keep-all).

**Test.** `DoubtsBesideOtherWorkFaultsTest.keepingAllAcceptsNothingForAHoldFromBeforeARepair` failed without it.

**Cost.** `keep --all` needs the oracle. Earlier snapshots refuse the accepted keys too. Gets take the general path until the safe point has passed the word.
