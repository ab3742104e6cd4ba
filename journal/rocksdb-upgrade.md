# Moving to RocksDB 11.14

## The problem

With 11.14, three cases of `DamagedRowsTest` failed with "bad block contents". A node took those words for proof of damage, so a new RocksDB could have made it give up a sound disk.

## The cause

A bad block is [written over with an empty one](mending.md#getting-rocksdb-past-a-bad-block) of the same length. If that divided by four, it was nothing but places to start reading from, all 0.
The library's machine code shows that 11.14 checks those: they must rise, so a block without keys may have only one.

## Options

| an empty block is filled by | result |
|---|---|
| Values that no key uses, as in RocksDB's layout with keys and values apart | It would fit any length. But a seek then reads a first key that is not there: ten tests failed. |
| A zstd frame that decoders skip | Not built. As far as we know, a table in which no block shrank has no decoder. |
| **An empty hash index,** as the other lengths had | Kept. It ends at 64 KiB. A longer block [gets zeros, and its table is rewritten](bugs/long-blocks-cannot-be-blanked.md). |

## Blocks that were blanked before

They stay until their table is compacted, which is within a day. The error names no table, and may come from a read, an export or a compaction. So `OldBlanks` renews them before the first opening.
It reads all tables, but only in a folder that has a sign of a lost block, or that 0.5.0 wrote, which left no sign.

That misses one of 0.5.0 if 0.6.0 then ran for less than a day. So the error itself also asks for the search, once in a folder's life, and the node starts again.
`node rescue` changes no file, and reports such a block's keys as lost. The tests write the old form themselves. Only [the long blank](bugs/long-blocks-cannot-be-blanked.md) was also tried on a folder of 0.6.0.

## What proves damage

"Bad block contents", "bad entry in block" and "properties unsorted" now count only at an opening, and only for a table whose properties also fail their checksum, which the node works out by itself.
Anywhere else the block has passed its checksum, so the node stops and keeps its data. `aSoundBlockThatRocksDbRefusesIsNoProofOfDamage` has that.

## What stays

The lookups still call `rocksdb::Hash64`, which is no public function. Filters on disk depend on its results, so it can only vanish, and not change. `TableLookupsTest` would then fail. A copy in Java would be a second implementation.

Side by side in `RowsBenchmark`, once, on a busy machine, flushes took 16.5 µs a commit against 17.2 with 11.8.1, drains 15.0 against 14.2, and compactions 3% more for each byte. That is within the noise.
