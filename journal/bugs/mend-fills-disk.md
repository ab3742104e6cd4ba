# A mend fills the disk for good

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on three real nodes.

**How it showed.** A table of 11 KB went missing on a node whose disk was twice its data. It wrote all its 256 MB again, took the whole reserve, and had no room left to clean up.

**Cause.** The hole spanned all keys, and each large value was appended anew. The reserve counted only what goes through the log, and a mend does not.

**Fix.** A mend's bytes count against the reserve. That alone cured the script, after the retention time. Under a hold it would still have waited, so a large value that equals the donor's now stays where it is.
It does not if its file is sealed or being erased, since the cleaner or erasure may have taken it for dead.

Skipping whole keys that equal the donor's would be wrong: a cache may still have the block that the disk has lost.

**Test.** `LargeMendsTest.aMendOnAFullDiskLeavesRoomForCleanUp`, `DamagedRowsTest.aWideMendWritesOnlyTheLargeValuesThatAreDamaged` and `aMendKeepsNoValueInAFileThatIsAboutToBeFreed`.

**Cost.** The writer reads a page's own large values, while the node's other writes wait. Values under 1 KiB are still written twice.
