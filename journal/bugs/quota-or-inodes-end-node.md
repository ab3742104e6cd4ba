# A quota or a lack of inodes is not taken for a full disk

**Group.** Disk space was not counted or not freed.

**Found by** a model, from reading 0.3.0.

**How it showed.** It was not seen on a running node. By the code, a write that failed while bytes were free was tried twice, and then ended the node.

**Cause.** `Disk.whenThereIsRoom` went by the free bytes alone.

**Fix.** It also knows the C library's texts for `ENOSPC` and `EDQUOT`. RocksDB's tables [needed more](quota-stops-node.md).

**Test.** `DiskTest` threw at both errors without the fix. A real node whose inodes were used up under load waited, failed its health, and served again once some were free. No real quota was tried.

**Cost.** None.
