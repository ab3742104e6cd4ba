# Copies triple p99 on small or busy nodes

It is open.

**Found by** running [copy-pace.sh](../copy-pace.md) under load, in the [check of sharing](../independent-check-sharing.md). At full size, a repair at 25 MB/s a machine raised p99 fivefold.

**Cause.** `CopyPace` never holds a process below 32 MiB/s, and these nodes could send only about 8. So it limited nothing. It also takes the waits at the least rate for the load's own doing,
so it learned the copy's harm as usual, and then raised a sender's limit to 58 MB/s and the new node's to 97.

**Tried.** That least rate comes from the deadline of a repair, which a move for balance does not have. With [this patch](../copy-pace-gentle.patch) it is 2 MiB/s while all of a loop's copies are of groups whose replicas are all up.
Its tests and 300 seeds pass.

A fourth node joins three, with 400,000 pages and 200 clients. All five JVMs share four cores of a crowded machine, at a raised priority and with the quick compiler only. Each figure is the median of the seconds' p99, and the runs are in order.

| | commits/s | MB/s | before, ms | during | ratio | worst second |
|---|--:|--:|--:|--:|--:|--:|
| as it is | 600 | 24 | 140 | 462 | 3.3 | 672 |
| `snapshot-bytes-per-second=2MiB` | 400 | 6 | 94 | 127 | 1.4 | 350 |
| as it is | 400 | 25 | 88 | 281 | 3.2 | 987 |
| patch | 400 | 14 | 162 | 267 | 1.7 | 746 |
| patch | 400 | 16 | 132 | 278 | 2.1 | 602 |
| as it is | 400 | 33 | 106 | 223 | 2.1 | 412 |
| patch | 400 | 21 | 77 | 186 | 2.4 | 469 |

A first run at normal priority was mere noise, at 115 to 1,384 ms before the node joined.

**Why the patch stays out.** The regulator acts with it: the rate fell to a fifth of its peak, and rose again. But copies take over half as long again, and p99 during them is no better beyond the noise.
Only the fixed low rate kept it within twice. So the tolerance may be too wide too. The check on 20 quiet cores is still to be run.

A lower least rate for repairs would cost time: at 8 MiB/s, one of 200 GB could take half an hour.
