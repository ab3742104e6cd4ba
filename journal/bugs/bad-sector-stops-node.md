# One unreadable sector stops its node

**Group.** Damage cost more than it had to.

**Found by** a model, from reading. A script then showed it on a real node.

**How it showed.** The daily check met `EIO` in a value file, and the node exited. A flipped bit in `FORMAT`, or in a table's format version, kept it from starting.

**Cause.** Only a failed checksum counted as damage. Those two fields had none, so damage passed for a newer format.

**Fix.** A lost page is rebuilt or mended, `FORMAT` has a checksum, and a table's version is set back if one bit is wrong. [The design, and the options that lost](../bad-sectors.md).

**Test.** `FailingDeviceTest`, `DataFolderTest.noBitOfTheFormatFileMatters` and `DamagedRowsTest.noBitOfATableCostsMoreThanAMend` failed without the fix.

A model tester then found that a bad sector in `rows/IDENTITY`, or in both pages of a small table, failed every start. A start now deletes that file, which RocksDB writes anew, and another file can show that the device works. One at the end of a running node's manifest ended the process, which now opens its folder again.

**Cost.** The first read of a bad sector takes a second more. Each salvage reads its table once more, and each start the end of every table. The tests need gcc.

**Not covered.** A node still stops at sectors of a table, a checkpoint or the log that no parity rebuilds: going on [lost data](passing-fault-erases-all-copies.md), and [two ways that erase nothing failed](../bad-sectors.md#serving-beside-an-unreadable-table). `FailingDeviceTest.aNodeGoesOnBesideATableThatItCannotRead` is expected to fail.
