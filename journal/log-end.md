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

Copying every batch would double the log's bytes, so one over 16 KiB kept its mark [at first](#one-sync-under-load).

The copies hold users' values, so erasure has to reach them. And a copy below a mark is never used: it may be of a torn batch whose number another took.

## One sync under load

Under load half of the batches were over 16 KiB, so a commit mostly waited for four syncs in a row. A design study left the mark out, which is unsafe, and p50 fell from 12.7 to 9.6 ms.

Whatever one sync leaves on the disk, a power loss could have left any part of it. So what is lost later can't be *noticed*, only *replaced*, and to replace a whole batch takes a whole copy. Only the last option was built.

| option | verdict |
|---|---|
| A mark under the same sync, and the node distrusts itself if it finds the mark alone | A power loss under load would leave most replicas so. They would have to serve all the same, and one replica has nobody to ask. |
| The mark rides with the next batch's sync, and the answers wait for that | One sync a batch and no more bytes, but a commit still waits for two in a row at each step. |
| A second, permanent file for each segment, and no parity | The fewest bytes for short batches, and it would survive a missing segment. But it doubles the log's room, and each file that grows needs its own sync. |
| **Two more slots in `LOG_END`, of 256 KiB** | Frames are as they were, and an older file only lacks the slots. |

Both builds took turns in one process, 500 to 1,500 appends each, on ext4 on a shared virtual disk, at a load of 89 on 32 cores. For this the slots had 1 MiB. These are medians.

| batch, KB | with a mark: µs | its thread's CPU, µs | KiB written | with a copy: µs | CPU, µs | KiB |
|--:|--:|--:|--:|--:|--:|--:|
| 15 | 785 | 248 | 24 | 466 | 190 | 40 |
| 60 | 901 | 251 | 68 | 580 | 207 | 128 |
| 120 | 909 | 271 | 128 | 639 | 240 | 248 |
| 250 | 1,106 | 375 | 256 | 893 | 376 | 504 |
| 500 | 1,175 | 506 | 500 | 1,134 | 529 | 992 |
| 1,000 | 1,403 | 603 | 988 | 1,682 | 779 | 1,968 |

So a frame over 256 KiB keeps its mark. That also limits the harm on a disk that is short of bandwidth: its batches grow, and are then written once. No such disk was timed.

Three nodes then ran `crawl` with 400 at once, on four cores with the generator, and with `checkpoint-bytes=128MiB`. These are 20 s after 70 s of warming, once each. `perf` counted the syncs.

| | commits | batches | `fdatasync`s | a batch takes, ms | bytes written ÷ bytes of entries |
|---|--:|--:|--:|--:|--:|
| Before | 106,696 | 21,115 | 35,151 | 1.25 | 1.39 |
| After | 111,883 | 25,669 | 25,942 | 0.86 | 2.35 |

Two pairs after 20 s of warming had 1.72 and 1.76 syncs a batch before, and 1.03 after. The kernel's `write_bytes` is now another 15% higher. It may count whole folios of the page cache, which was not checked.

**The mark came back, without its sync.** A copy alone [let faults pass](bugs/last-batch-lost-with-its-copy.md) that the mark had caught. So a long copy's batch is marked after its sync, and nobody waits for that. It adds a block to the figures above.

### Its own gain

Three nodes on six cores ran `crawl` with 2,000 clients and 384 at once for 35 s, after 35 s of warming, alone on a machine, in turn with the commit before. Both had cores for their loops, and this side had the mark. The host withheld at most 4.1 s of CPU in a run.

| | two syncs: a second | p50, p99, ms | CPU a commit, µs | one sync: a second | p50, p99, ms | CPU, µs |
|---|--:|--:|--:|--:|--:|--:|
| First pair | 15,095 | 24.3, 50.4 | 308 | 17,439 | 21.3, 38.7 | 260 |
| Second | 17,282 | 21.5, 38.1 | 256 | 17,662 | 21.1, 39.7 | 252 |
| Third | 16,519 | 22.5, 40.4 | 275 | 18,329 | 20.4, 36.1 | 241 |

The median rose 1.07 times, and the slowest run with it was just above the fastest without. That is a small gain for the bytes. A disk with slower syncs should gain more, and one short of bandwidth less. Neither was timed.
On other file systems than ext4 and XFS the copy needs its own sync, so there it only costs bytes.

## The bytes of a quiet log

At 250 commits a second a design study saw the log write ten times its entries. We saw 6.3 times on three nodes, with slower syncs and so larger batches, and about 5 once segments were used again.
A third of the first figure is the zeros with which a new log grows. The rest is by the batch: one of 2 KB took four blocks, since the frame and its copy each had a block of parity.

A short copy with format 5's parity of 512 bytes, which mostly fits in its padding, made that three blocks. In two pairs with `checkpoint-bytes=16MiB`, a batch took 23.1 and 22.0 KB before, and 20.2 in both runs after.
**It was taken back:** if the frame was lost, [one lost block of its copy hid that](bugs/last-batch-lost-with-its-copy.md), where it had taken two.

**So a quiet log writes as much as it did.** The floor is two blocks for each sync, one in each file. Beyond that only fewer syncs help. These would reach it, and were not built:

| option | why not |
|---|---|
| A short frame carries the one before in its padding, in place of a parity | The last frame would need sealing at each start, erasure and new segment. It helps only where two batches fit one block. |
| Short copies stay until the checkpoint, in a long ring, and their frames have no parity | A second log to grow, scan, mend and erase, for an eighth of the bytes in these runs. |
| One parity for several frames | Two lost blocks anywhere among them would empty the node. |
