# A flipped bit in the log's last batch loses a commit

**Group.** Two cases were taken for one.

**Found by** a model, from reading the code. A model tester showed it on 0.3.0.

**How it showed.** The only replica was killed after a commit, and a bit of its last batch was flipped. It started healthy, without the key.

**Cause.** An unreadable last batch was taken for a torn write.

**Fix.** It is a torn write only if it lies beyond [the mark](../log-end.md). Otherwise it is damage.

**Test.** `SpoiledFilesTest.aFlippedBitInTheLastBatchIsDamage` found no damage without the fix. `SegmentedLogTest` now flips bits in the last batch too, and tears the mark.

**Cost.** A second sync for each batch, and a new file in disk format 4. [The design](../log-end.md) has the figures.
