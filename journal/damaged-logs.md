# Damage to what only one node has

## The problem

Rows can be [mended from peers](mending.md). A node's log, its checkpoint and RocksDB's manifest can't: they hold its votes, and say which rows it has.
One bit in any of them made the node an empty disk. The log is read only at a start, and a power loss starts all nodes at once, so that is when two such bits meet.
A model read every path into and out of `damaged/`, and found [these](bugs/log-bit-costs-majority.md) and [these](bugs/damaged-data-deleted-too-soon.md).

## Options for a bit in a batch that is needed

Only the last two were built.

| option | verdict |
|---|---|
| Keep the log up to the hole, and go on as an emptied replica with data | It saves a refill, but not the majority: the node has forgotten what it acknowledged. The rows are usually ahead of the hole, with clears that the state knows nothing of. |
| Ask the peers for the lost entries | A batch has the entries and votes of many groups, and a damaged one does not say which. It needs a second, separate record of that, and does nothing for one replica. |
| Find the bit from the CRC alone | No new format, and the first plan. But garbage in a batch of 1 MiB passes for one flipped bit once in 500 times. |
| Write every batch twice | It also survives a lost block, at twice the bytes. |
| **A parity of 4 KiB** | The same, and it doubles only a small batch. [Format 6 has it](#a-whole-block). |
| A parity of 512 bytes | Format 5. It mostly fits in the padding. The parity says what is wrong, and the CRC in which piece. A wrong repair needs a chance match of the CRC: one in two million for 1 MiB of garbage. |

A header has no parity. Its 224 bits are tried one by one against its own CRC and the salt. Rebuilding it from a parity would have meant guessing where the frame ends,
and would have let a user's value shape a header.

**A frame is repaired even if it was only torn.** The first plan repaired only below [the mark](log-end.md). But a torn frame can stay on the disk when its successor
goes to another segment, and is below the mark at the next start, where it would have won. What tells a lost batch from a torn one is unchanged.

## A whole block

Disks lose 4 KiB at a time, so 512 bytes [were too few](bugs/lost-block-empties-node.md). A frame's first block is now its header and the parity, and the second begins with the header again, under the inverted salt. So each is at a known place, and no user's bytes shape one.

The state's tables and checkpoint files have [the tables' parity](mending.md#tables-repair-themselves).

The manifest grows, and a parity that a thread keeps up is always behind. So it has a copy, which is synced before a flush returns, and in RocksDB's listener at a compaction's end, before the old tables can go. RocksDB tells no listener of a compaction whose tables we name, so there an iterator keeps them until then.
The copy is applied before RocksDB opens, since RocksDB takes a wrong length for a torn end and then deletes the tables that follow.

## Cost of 512 bytes

`LogBenchmark`, three runs by turns, at a load of 35 to 40 on 32 cores. CPU for an append with a direct write, in µs:

| batch | 0.4.0 | with the parity |
|---|---|---|
| 30 KB | 93, 100, 111 | 106, 114, 102 |
| 300 KB | 205, 216, 237 | 229, 322, 285 |

That is about 0.2 ns a byte. Wall times were too noisy to compare. By arithmetic, one batch in eight takes another block, and one below 3.5 KB none. No cluster was timed.

## What is left

Two damaged blocks of one batch, or a missing segment, still empty the node. So does damage to a checkpoint that comes before its parity, which is not synced. `rows/CURRENT` is [written anew](bugs/spoiled-current-empties-node.md).
A bit in `FORMAT` is [repaired](bad-sectors.md).

What is set aside then stays until the same generation has it all again. `lhstore node rescue` reads its rows with RocksDB opened read-only, and needs neither the log nor the state.
It does not replay the log's sound batches, so it lacks up to about a minute of commits, and it needs the manifest or its copy. Its first version printed the values as nodes
store them, compressed. The storage test passed, and only the test that imports them again showed it.
