# A sector that can't be read is zeros

## The problem

Parities, holes and mends all began at a failed checksum. But a disk's commonest fault is a sector that gives `EIO`, and that stopped the node.

## One rule

`BadSectors` turns such a page into zeros, and all that follows exists already.

| who meets it | what happens |
|---|---|
| A read of the log, a value file, a checkpoint or a small file | It gets zeros. Nothing is written, so `node rescue` does the same. |
| A write to a part of that page | The kernel would read it first. So the whole page is written with zeros, which makes a disk replace the sector. |
| RocksDB, in a table | The table's lost pages are written as its parity gives them. Without one they become zeros, and the block a hole. |
| A start, in the manifest | Damage: the loop's data is set aside. RocksDB would take zeros for padding, and could skip records in silence. |

## Telling a sector from a device

A cable or a network disk that is away gives the same error, and has lost nothing. To take that for damage would erase sound values, perhaps the only ones.
So a page is lost only if it fails eight times more within a second, each time just after 16 good reads of another page of its file. [Three failures and one good read](bugs/flaky-reads-erase-sound-pages.md) were too few. Those reads bypass the cache, which reads many pages together and fails them together.
If other reads fail too, the node stops, and changes nothing. It also stops if a table's sector stays unreadable after it was written.

## The only copy

No test proves that a sector stays unreadable. So data is given up only in a folder that has the file `REPLICATED`. The node keeps that while each of its groups is also on a node that is up, and a start needs it before it has a table.
Without it the node stops, and keeps its data. Tables with a parity, and the small files that can be made anew, are repaired in any folder.
To keep serving beside the sector would need holes that end by themselves, and compactions that go round a block. That was not tried.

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

The mark goes by the table [and by the groups' leaders](bugs/last-survivor-gives-up-only-copy.md), and is up to a few seconds behind. If the same keys' sectors fail on all replicas at once, each gives them up.
