# `restore --check` passed a backup with a damaged point

**Group.** A rule missed a path or another feature.

**Found by** a model tester. One byte was changed in an early point's file, after that had been merged. The check said "whole", and the point could not be read.

**Cause.** It read only the newest point's chain.

**Fix.** Without `--to`, it reads every link that the catalog lists, one at a time. Its reader's mark keeps them from being erased meanwhile.

**Test.** `DamagedPointsTest.aCheckReadsWhatOnlyOlderPointsNeed`, which failed without the fix.

**Cost.** The check reads the whole place: with the defaults, about 10,000 more links, in turn.
