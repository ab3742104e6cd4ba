# A bad block above 64 KiB costs its table, and 0.6.0's blank of one stops the node

**Group.** A library or the system did something unexpected.

**Found by** a model that read [the move to RocksDB 11.14](../rocksdb-upgrade.md). Blocks hold about 32 keys, so this takes keys of about 2 KB or more.

**How it shows.** With keys of 6 KB, and no parity:

| folder | result |
|---|---|
| A bit is flipped in one of two tables | 1,184 of 1,200 keys are refused until they are mended, since the table's whole range becomes a hole. |
| The storage code of 0.6.0 blanked a block of 261,024 bytes, and was closed before the mend | It did not open: "bad block contents". Its format had been raised to 7 by then, so 0.6.0 refused it too. |
| The same, but 0.6.0 mended it, and a compaction took the table | It opens, and all 1,200 keys are right. |

No read was wrong. These runs used the storage classes, and no whole node.

**Cause.** The only empty block of a chosen length that 11.14 reads is filled by a hash index, which ends at 64 KiB. So `BadBlock.blank` deletes the table, and `blankAgain` left the old form.
A start met that as it read the keys for its filter. The block has a sound checksum, so it is no proof of damage, and the node stopped.

| tried on that folder | result |
|---|---|
| A small empty block in a zstd frame, and a frame that decoders skip | RocksDB crashed in `DecompressBlockData`. A table in which nothing shrank seems to have no decoder. |
| A hash index where 16 bits of the length would point | Refused. The library checks the whole length. |
| Only zeros | It opened, and 892 keys were right and 308 refused, as in 0.6.0. Not kept: such a block [crashed a `Get`](../mending.md#getting-rocksdb-past-a-bad-block) in the earlier RocksDB, and one run does not show that this has ended. |

**Partly fixed.** The start now refuses such a folder before it raises the format, so 0.6.0 can go on with it until the table is compacted. On a node with several loops, the others' folders may have been raised by then.

**Open.** It still does not open. `blankAgain` could delete the table, as `blank` does. But an upgrade would then destroy sound keys that may have no other replica.
The cause would go if the table were rewritten without the block, or its index named a shorter one. Neither was tried.

**Tests.** `DamagedRowsTest.aLongBadBlockCostsOnlyItsKeys` and `aLongBlockThatAnEarlierVersionBlankedStopsNoNode` are expected to fail. `aLongBlockThatAnEarlierVersionBlankedLeavesTheFolderToThatVersion` has the fix.
