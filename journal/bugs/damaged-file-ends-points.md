# Two kinds of damage got past a continuous backup's new check

**Group.** Two cases were taken for one.

**Found by** a model tester who read [that fix](damaged-full-copy-goes-unnoticed.md). After one flipped bit in the newest point's manifest, no further point came. And points went on being added to a full copy that had lost its `SHA256SUMS`.

**Cause.** Each try failed at opening the newest point, before the check had begun. A folder without checksums passed for an unfinished backup, which is no damage.

**Fix.** A newest point that can't be opened calls for a full copy. A link that the catalog lists was finished, so its missing checksums are damage.

**Tests.** `DamagedPointsTest.soIsANewestPointThatCannotBeOpened` and `soIsOneThatHasLostItsChecksums`.

**Cost.** One more listing for each link that is opened. A file that gives read errors is only reported, since that may pass.
