# A bad block above 64 KiB costs its table, and 0.6.0's blank of one stops the node

**Found by** a model that read [the move to RocksDB 11.14](../rocksdb-upgrade.md). Blocks hold about 32 keys, so this takes keys of about 2 KB or more.

**How it shows.** With keys of 6 KB, and no parity:

| folder | result |
|---|---|
| A bit is flipped in one of two tables | 1,184 of 1,200 keys are refused until they are mended, since the table's whole range becomes a hole. |
| The storage code of 0.6.0 blanked a block of 261,024 bytes, and was closed before the mend | It does not open: "bad block contents". Its format has been raised to 7 by then, and 0.6.0 refuses that. |
| The same, but 0.6.0 mended it, and a compaction took the table | It opens, and all 1,200 keys are right. |

No read was wrong. These runs used the storage classes, and no whole node.

**Cause.** The only empty block of a chosen length that 11.14 reads is filled by a hash index, which ends at 64 KiB. So `BadBlock.blank` deletes the table, and `blankAgain` leaves the old form.
A start meets that as it reads the keys for its filter. The block has a sound checksum, so it is no proof of damage, and the node stops.

**Open.** `blankAgain` could delete such a table too. That would turn a node that keeps its data into one that loses a table's keys if it has no other replica, so it was not done.
The cause would go if blocks stayed below 64 KiB, at the price of a larger index in memory, or if the table were rewritten without the block. Neither was tried.

**Tests.** `DamagedRowsTest.aLongBadBlockCostsOnlyItsKeys` and `aLongBlockThatAnEarlierVersionBlankedStopsNoNode` are expected to fail.
