# What can't be read is not given up

## The problem

Parities, holes and mends all began at a failed checksum. But a disk's commonest fault is a sector that gives `EIO`, and that stopped the node.

## One rule

No test proves that a sector stays unreadable, and a fault may hit all replicas at once. So nothing that is needed of a lost page is given up, or written over, before its replacement is in hand.

| where | what happens |
|---|---|
| A table or a checkpoint | The pages are written as the parity gives them, which makes a disk replace the sectors. |
| The manifest | It is written anew from its copy. |
| The log | The page counts as zeros, and its frame's parity or `LOG_END` makes up for it. |
| One of those, beyond repair | The node stops, and keeps its data. So it does if both `LOG_END` and a segment have lost pages, which could hide a batch. |
| A small file that can be made anew | It counts as zeros. |
| A value file | Its values there are holes that are not saved. A mend writes them elsewhere, and only then is the page cleared. Every tenth round of clean-up tries again, and ends the holes if it can read the page. |
| The cleaner and erasure | They pass over it. The file is not freed, and erasure [returns to it](bugs/erasure-skips-unreadable-page.md). |
| An append behind it | The file's last page is kept in memory for that. After a start, another file takes the values. |
| A snapshot or a move | It waits, even if all replicas have said that they lack the value. |

## Telling a sector from a device

A cable or a network disk that is away gives the same error, and has lost nothing. To take that for damage would erase sound values, perhaps the only ones.
So a page is lost only if it fails eight times more within a second, each time just after 16 good reads of another page of its file. [Three failures and one good read](bugs/flaky-reads-erase-sound-pages.md) were too few. Those reads bypass the cache, which reads many pages together and fails them together.
If other reads fail too, the node stops, and changes nothing. It also stops if a table's sector stays unreadable after it was written.

## Fields with no checksum

In `FORMAT`, one bit makes a 6 a 7, which must be refused. The file now ends in a checksum, so a later format's differs in several bytes. A file that is one byte from what some known format
would have written is that format's. If its two salts differ, `LOG_END` has the right one. A table's version is the same in all formats, so one wrong bit is set back.

## Options that lost

Only the first was built, and [two more were tried](#serving-beside-an-unreadable-table).

| option | against it |
|---|---|
| Give pages up while other nodes seem to have the data | Built, and removed. It [lost the last survivor's copy](bugs/last-survivor-gives-up-only-copy.md), and [all three at once](bugs/passing-fault-erases-all-copies.md). |
| Ask the peers first, for a table | A start can't ask, and a table of level 0 would have them read all their rows. |
| Set the folder aside at any `EIO` | One sector would cost all replicas, and an outage of shared storage every node's. |
| Treat `EIO` as a failed checksum, and write nothing | RocksDB could never compact that table, and blanking a block writes parts of pages. |
| Copy the file without the page | It needs room, and a restart for RocksDB to open the copy. It would help only a disk that has no spare sectors. |
| A second copy of `FORMAT` | A crash between a newer release's two writes would look like damage to one. |

## Serving beside an unreadable table

Two ways to go on with nothing erased were tried on the real rows, with one unreadable page in a table of 600 keys that had no parity. Neither was kept.

| way | what happened |
|---|---|
| Leave the table alone, and make its keys a hole that is not saved, as for values | Reads were refused, rightly. But the mend failed, since it must first list the keys that it replaces. So did a replayed write and clean-up. No compaction can pass the page either, so writes would stall in the end. |
| Keep the file under another name, and give RocksDB a copy with zeros | The node went on, with a hole. But nothing could come back from the kept file once it was readable. The hole had 17 live keys and 29 deleted ones, and clean-up had left no trace of those deletions, so the file would have revived them. |

So with the second, a fault that passes on all replicas, or on the last one, would cost keys, where it now costs a stop. It is safe only once other replicas have read those keys.
A start can't ask them, and a running node can't serve while it asks, as the first shows. That takes a new phase in a node's life, and was not built.
Meanwhile the others serve, and repair replaces the stopped node's replicas if there is a spare node.

## Checked

`FailingDeviceTest` preloads a library that fails reads. The rows' own lookups call the C library directly and pass it by, which first made one case read on with the device away.

With the first design, once each on ext4 and XFS, one node of three ran on a loop device whose sectors were made to fail until written: in a table, in the middle and at the end of a value file, and after a stop in a table's end, `FORMAT`, `PARITY`, `GENERATION` and `CURRENT`.
The node kept running and kept its folder, and `verify` passed. No physical disk was tried. There each try may take seconds, and hold up the node's other reads and syncs.

## Limits

- While a needed value is unreadable, dead values that share its stretch are not erased, so health fails at erasure's deadline. Its file's garbage stays too.
- A key has one hole, from its first lost version to its last. Sound versions between those are refused until it is mended.
- If two replicas lack different versions of a key, one may take the other's and keep a lasting hole for the older ones. With over 2,048 unreadable values in one file, that can cover newest versions too. The other replica keeps its own.
