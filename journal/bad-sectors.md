# A sector that can't be read is zeros

## The problem

Parities, holes and mends all began at a failed checksum. But a disk's commonest fault is a sector that gives `EIO`, and that stopped the node.

## One rule

`BadSectors` turns such a page into zeros, and all that follows exists already.

| who meets it | what happens |
|---|---|
| A read of the log, a value file, a checkpoint or a small file | It gets zeros. Nothing is written, so `node rescue` does the same. |
| A write to a part of that page | The kernel would read it first. So the whole page is written with zeros, which makes a disk replace the sector. |
| RocksDB, in a table | The table's lost pages are written with zeros. Its parity then repairs it, or the block becomes a hole. |
| A start, in the manifest | Damage: the loop's data is set aside. RocksDB would take zeros for padding, and could skip records in silence. |

## Telling a sector from a device

A cable or a network disk that is away gives the same error, and has lost nothing. To take that for damage would erase sound values, perhaps the only ones.
So a page is lost only if it fails twice more within a second, each time just after the device has read another file. Those reads bypass the cache, which reads many pages together and fails them together.
If the device reads nothing, the node stops, and changes nothing. It also stops if a table's sector stays unreadable after it was written.

## Fields with no checksum

In `FORMAT`, one bit makes a 6 a 7, which must be refused. The file now ends in a checksum, so a later format's differs in several bytes. A file that is one byte from what some known format
would have written is that format's. If its two salts differ, `LOG_END` has the right one. A table's version is the same in all formats, so one wrong bit is set back.

## Options that lost

None was built.

| option | against it |
|---|---|
| Set the folder aside at any `EIO` | One sector would cost all replicas, and an outage of shared storage every node's. |
| Treat `EIO` as a failed checksum, and write nothing | RocksDB could never compact that table, and blanking a block writes parts of pages. |
| Copy the file without the page | It needs room, and a restart for RocksDB to open the copy. It would help only a disk that has no spare sectors. |
| A second copy of `FORMAT` | A crash between a newer release's two writes would look like damage to one. |

## Checked

`FailingDeviceTest` preloads a library that fails reads. The rows' own lookups call the C library directly and pass it by, which first made one case read on with the device away.

Once each on ext4 and XFS, one node of three ran on a loop device whose sectors were made to fail until written: in a table, in the middle and at the end of a value file, and after a stop in a table's end, `FORMAT`, `PARITY`, `GENERATION` and `CURRENT`.
The node kept running and kept its folder, and `verify` passed. No physical disk was tried. There each try may take seconds, and hold up the node's other reads and syncs.

A fault that fails one file's reads for over a second while others work, and then passes, counts as damage. With one replica, those values are then lost.
