# Large transactions took a node beyond its memory

**Group.** Memory or size had no bound.

## Found by

A model tester, on 0.3.0.

## How it showed

Three transactions of 64 MB took nodes of 512 MiB to between 564 and about 600 MiB resident. A container with a hard limit would have ended them.

## Cause

A checkpoint has all locks of its moment, and was one RocksDB value. It was copied into a buffer, the batch, the memtable and a table's block, all in native memory.

## Fix

`CheckpointFiles` streams one of 4 MiB or more to a file, and RocksDB gets its number, length and checksum in the same atomic batch as before.
The file is synced first, and deleted only after a later checkpoint is flushed, so a crash at any moment leaves the one that the rows name.

Pieces inside RocksDB lost, by reasoning: on a small node each would fill a memtable, and so flush all three column families.

## Test

`LongCheckpointTest`. Without the fix RocksDB had all 8 MiB. The tester's script now peaks at 360 to 368 MiB, in three runs. No power was cut while such a file was written.

## Cost

A new folder and a new key in disk format 4. A long checkpoint costs two more syncs, and is not compressed. That was not measured.
A node that starts still reads its checkpoint into native memory whole, once.
