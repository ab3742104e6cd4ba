# Copies triple p99 on small or busy nodes

**Group.** Two cases were taken for one.

[The pace has been redesigned since](../copies-for-a-process.md).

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

## A lower least rate

`bin/lab copies` fills a fourth node and then repairs a lost one, under load. A patch printed each of the regulator's windows.

| seen | change |
|---|---|
| A sender reached 5 to 15 MB/s under a limit of 34, with waits 3 to 18 times the usual | The least rate is 4 MiB/s for a process. Repairs have it too, since the aim makes no exception for them. |
| At the least rate, the usual wait went from 83 to 354 within 30 s, and the limit then rose | It learns four times more slowly there. |
| p99 grew about in proportion to the measure, and not to its root. Waits count in ticks of 10 ms, so short ones' squares are linear. | The tolerance is 1.5, not 2. |
| By reading: a part with locks or the table counted as no bytes, so its rate could never rise | The whole part counts. |

One run each. The first two rows have all nodes on four cores of a machine with a load average of up to 100, and 300 clients at 3,150 a second.

| | usual p99, ms | filling: MB/s, p99 | repair: MB/s, p99 |
|---|--:|---|---|
| As it was | 61 | 26, 1,319 | 65, 254 |
| Only the least rate lowered | 22 | 15, 1,303 | 34, 173 |
| All four changes, on a quiet machine with four cores for each node, and 2,000 clients at 16,900 a second | Not printed; 39 at the peak | Of the first 22 s, 14 had a p99 of 50 or more, and the worst 193 | The run's time ended |

**So the aim is still missed, and no run shows a clear gain.** The last three changes were not timed apart. The price is certain: a repair on a cluster with nothing to spare can take an hour, where it took eight minutes.
Two more runs, with tolerances of 2 and 1.4, are void: their host withheld 30% of the processor time, and they were overloaded before the copies began.

**A wrong guess:** that the least rate was the whole cause. In the second row the worst seconds came at 4 MiB/s, as five copies ended together, their replicas caught up, and buckets went to the cold node.
Nothing paces those by the writers' waits, nor the reading ahead of a copy that has taken 10 s. They are the next things to try. `CopyPaceTest`'s expected failure covers only the least rate.
