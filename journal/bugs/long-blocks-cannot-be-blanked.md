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

**Fix.** The machine code of 11.14 shows that zeros are still unsafe: a `Get` follows a pointer that only a block with a restart point sets. Iterators don't use it.
So a long block gets zeros, but first a file `zeroed.N` names its table. While there is one, every point read of versions or notes is a seek (`PointReads`), and the table is compacted by itself.
The file goes once the table has. No restart is needed, and no room: on a full disk, reads stay slower until the table can be rewritten.

| a crash comes | the next start finds |
|---|---|
| Before the format is raised | The folder as 0.6.0 left it, but for an empty file that asks for the search. |
| Before the zeros | The old blank, and searches again. |
| In the midst of them | A bad block, whose span is mended from the other replicas. |
| After them | `zeroed.N`, and rewrites the table. |

| not taken | against it |
|---|---|
| Let the index name a shorter block | The index may be compressed, so its parts would change their lengths too. A running RocksDB has it in memory. |
| Rewrite the table before the node serves | A restart for each such block, and none on a full disk. |
| Fill the block with one long entry | Its key must sort between the neighbours and hide nothing, and both may be versions of one key. |

**On real nodes.** 0.6.0 wrote 18,000 keys of 4 KB to three nodes, and blanked a block of 130 KB on two of them. ee9e101f refused that cluster.
Then one of the two lost its sign of the damage, as if 0.5.0 had met it, and the third got a new bad block of 130 KB. With the fix all three started and rewrote the table. The export equalled the one from before, also with each node killed in turn. One run.

**Tests.** `DamagedRowsTest`, the cases with "Long" or "OldBlank". With `Get` allowed again, they crash the JVM.

**Checked by a model that didn't write it,** once each. It found no flaw, and no other `Get` of versions or notes in the source.

| tried | result |
|---|---|
| 32 flipped bits in a table with blocks of up to 512 KB, open or closed, with the rewriting held back. Then reads from several threads, checks for conflicts, outcomes, listings both ways, changes, a restart, a mend and an export. Storage classes only. | No crash and no wrong answer. All 1,200 keys were right after each mend. |
| Among those, a part of the index of 170 KB | It gets zeros too. It was the table's only part, so all its keys waited for the mend. |
| A bit in the top level of the index, of 1.4 MB | The table does not open, and is given up. |
| 3 MB free for a table of 6 MB. Storage classes only. | The zeros stayed for 22 s, the retries took no space, and reads and the mend were right. With room, the table was rewritten. |
| 0.6.0's cluster above, with a few MB free. Two nodes were killed as each of `blank_search.due`, `zeroed.N` and `blank_search.done` appeared. | All started. With no byte left on any disk, reads timed out, which is a known issue. With room, the export was as before, also with each node killed in turn. |
| `--loops 2`: blanks of 0.6.0 in both loops of one node, one without its sign, and new damage in both loops of another | All four tables were rewritten, and the export was as before. |
| `node rescue` of a folder with 0.6.0's blank | 17,959 right keys of 18,000, as many as 0.6.0's own gives. |
