# The scrub

## The problem

Damage that nobody reads adds up, until a repair finds that the last copy is bad. [Erasure](erasure.md) already goes round all positions in 18 hours, with saved progress,
a deadline and a pace. But it skipped ranges in which nothing could have died, which on a cold node is all of them.

## Options

| option | verdict |
|---|---|
| A round of its own | It would go on where erasure can't, as with no room. But it reads value files a second time, and needs its own cursor, clock rules and setting. |
| Erase every range, stale or not | One line, but an idle node would rewrite its tables every day. |
| Let the compaction be the check | RocksDB refuses all writes from a failed compaction until the table is salvaged. |
| Iterate over the keys | An iterator jumps over long histories and cleared ranges, and takes blocks from the cache. |
| **Each step first verifies the tables that begin in its range** | Kept. If the range is not stale it also reads the value files, which the blanking otherwise does. |

Only the winner was built. What it finds is salvaged and [mended](mending.md) as after any read.

The log, the checkpoint, the state's tables and the manifest are not read for it. Each is written anew, from memory or by a compaction, at least four times a round, which also
ends damage that a read would only have found. The exception is the log of a node that logs nothing, as without a quorum. That has [its parity](damaged-logs.md).

## Pace

A call, five times a second, reads what [the step's pace](erasure.md#the-pace) needs: at least 8 MiB, or 2 while transactions run, and at most 64.
A table is verified in one go, and later calls pay for it. What yielding gains was not measured.

## Limits

A restart repeats the step that was under way. With less than a stage free, the round stands still, and is then reported as overdue. Each file is first
[dropped from the kernel's cache](bugs/scrub-reads-page-cache.md). The parts of a table's filter are checked only when a read needs them, and hold no data.

`lhstore chaos` waits for a whole round after it has flipped bits, since those of several rounds could otherwise meet in one key.
