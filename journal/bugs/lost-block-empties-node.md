# One lost block empties a node

**Group.** Damage cost more than it had to.

**Found by** a model, from reading.

**How it showed.** With 4 KiB of a log batch zeroed, the replay called the log damaged, so the node would start as an empty disk. So it was with two bad places in a checkpoint, and with the manifest's end. `node rescue` could not read a folder whose manifest had a bad sector.

**Cause.** Their parities had 512 bytes, and the manifest's was up to a quarter of a second behind.

**Fix.** A frame has the parity of a whole block, a checkpoint one for any three pages, and the manifest a synced copy, which a rescue uses too. [The design](../damaged-logs.md#a-whole-block).

**Test.** `SegmentedLogTest.aLostBlockCostsNothing`, `DataFolderTest.threeLostPagesOfACheckpointCostNothing`, `SpoiledFilesTest.theManifestOrItsCopyMayBeLostOrSpoiledAtItsEnd` and `FailingDeviceTest`. The tests of torn writes are unchanged. `bin/power-loss` passed once with the new frames: 13 cuts on ext4.

A model then read that merges in level 0, piecewise compactions and a table's rewriting deleted their tables before the copy had them. A crash then, with damage to the manifest's end, would have left it naming deleted tables.
They now keep those until it has (`ManifestCopyTest`). That holds one more memtable in memory meanwhile. On a full disk the copy can still fall behind. It never shortens a sound manifest.

**Cost.** By arithmetic, and not timed:

| what | before | now |
|---|---|---|
| A batch of 1 KB, with its copy | 8 KiB | 16 KiB |
| A batch of 100 KB, with its mark | 104 KiB | 108 KiB |
| The largest batch with one sync | 15,844 bytes | 12,232 bytes |
| The parity of a table of 64 MiB | 0.5% | 1.7% |
| The same of 4 MiB | 0.5% | 6.4% |

Each flush and compaction takes one more sync, and the manifest twice its room.
