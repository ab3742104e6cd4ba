# Where the log ends

A batch that was acknowledged and then lost looks exactly like one whose write a power loss tore. The first must count as damage. The second
must not, or one power loss would empty every replica. Only something that is written after the batch's sync, and before the acknowledgement, tells them apart.

So an append syncs its batch, and then a mark in `LOG_END`. The file has two blocks, written by turns. A torn mark leaves the one before,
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
