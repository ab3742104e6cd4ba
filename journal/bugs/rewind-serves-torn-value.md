# A rewind wrote a torn value back as sound

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** A read at a hold was refused. After a repair, a rewind to that hold copied the torn value, which was then served.

**Cause.** The old version was read with no test for doubt.

**Fix.** The rewind passes over such a key, does the rest, and fails at its end with the key's name. A version from before all that was lost is sound.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aRewindDoesNotBringBackATornValue` failed without it.

**Cost.** Such a rewind fails.
