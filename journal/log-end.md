# Where the log ends

A batch that was acknowledged and then lost looks exactly like one whose write a power loss tore. The first must count as damage. The second
must not, or one power loss would empty every replica. Something that is written after the batch's sync, and before the acknowledgement, tells them apart.
So does [a second copy](#one-sync-for-a-small-batch), which small batches now get instead.

So an append syncs a large batch, and then a mark in `LOG_END`. The file has two blocks, written by turns. A torn mark leaves the one before,
and its batch is whole. A replay marks what it has read, since the node then answers for it.

| option | why it lost |
|---|---|
| Name each new segment elsewhere, and keep a synced block beyond the last frame | It shows a missing or shortened file, but not a flipped bit or a lost write in the last batches. A growing file needs a second sync anyway. |
| Write the mark without a sync, or with the next batch's | After a power loss the mark lags, and the batches in between can vanish unnoticed. |
| A mark inside the segment | It is lost together with the file. |
| Call every unreadable last batch damage | A power loss would empty all replicas. |

None of those was built or measured.

## Cost

`LogBenchmark`, direct writes and `fdatasync` on a shared virtual disk, at a load of 20 to 35 on 32 cores. Wall time of an append in µs, two runs by turns:

| batch | 0.3.0 | with the mark |
|---|---|---|
| 3 KB | 328, 283 | 587, 3,132 |
| 300 KB | 497, 1,269 | 850, 4,062 |

The machine grew busier during the second run, which says little. Expect an append to take twice as long, and 4 KiB more to be written. A commit waits for two or three appends
in a row. Under load, batches grow instead. The effect on a cluster's latency and throughput was not measured.

## One sync for a small batch

Under one sync, any of the writes may be the only one to arrive. So "the mark is there and the batch is not" can come from a power loss, and no mark that shares the sync will do.
A whole copy does: if either of the two is lost later, the other has the batch. If both are unreadable, it passes for torn, as it did when a batch and its mark were both lost.

Seven ways took turns in one C program, 800 times each, with 4 KiB on ext4 on a quiet machine's virtual disk:

| way | median, µs | its thread's CPU, µs | verdict |
|---|--:|--:|---|
| Write, sync, mark, sync | 293 | 113 | Kept for frames over 16 KiB |
| Write and sync, with no mark | 147 | 57 | The floor |
| Both writes in a row, and a sync for each file | 287 | 109 | What other file systems than ext4 and XFS get |
| Both writes in a row, one sync | 225 | 93 | |
| **The copy through the page cache, started by `sync_file_range`; one sync** | 170 | 72 | Kept |
| Both at once by Linux AIO, one sync | 165 | 56 | A process with an AIO context took 57 to 85 ms to exit and not 2. Peers learn of a death by its closed sockets, which would be that much later. |
| The same with `RWF_DSYNC` on each | 210 | 37 | Two flushes, and a kernel thread has the rest of the CPU |

Two copies side by side in the segment would be one write. But one lost write, or a file whose end is zeroed, would take both, which the mark noticed. That was not built.

Copying every batch would double the log's bytes. At the peak a batch has about 100 KB, so it keeps its mark, and the second sync only makes it larger.

The copies hold users' values, so erasure has to reach them. And a copy below a mark is never used: it may be of a torn batch whose number another took.
