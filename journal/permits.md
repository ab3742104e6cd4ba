# Permits: a flood keeps the peak

A model made the design and the runs. This follows [admission](admission.md) and [falling behind](falling-behind.md#overload-on-one-machine-the-queue-was-in-the-client).

## The problem

Offered twice their peak by 2,000 stores, five nodes committed 58 to 63% of it. The start delay holds each node's queue near 30 ms, but a transaction passes ten such queues, so
thousands are under way at once, and conflict. Those that waited out the delay also counted as in progress, which sent every store onto the direct path, at a third more CPU.

The simulator hid this: it drew new keys for each rerun. It now keeps them, and `scale` has `--closed` for the peak and `--skewed` for the crawl's hot scores.

## Where it is, and where it is not

With that mended, the direct path still had no such problem. Simulated, one seed each, in commits a second and node:

| | peak, in a closed loop | offered | committed, in rounds of 3 s |
|---|--:|--:|---|
| Direct, 5 nodes, 300 stores | 449 | 1,200 | 468, 556, 541, 531 |
| Direct, 4 nodes, a third of the pages | 316 | 700 | 312, 374, 357, 369 |

So permits act only where nodes invite coordination: at most six processes, with at least 128 clients. A larger cluster has none, and so can't be capped by them. No real flood of one has been measured.

## Options

| option | verdict |
|---|---|
| Relays give out 128 permits for each node, with start timestamps | A simulated prototype gave 96%. Not built: coordinated starts pass no relay, a return needs a message, and 24 nodes with a round trip of 15 ms need 800 each. On unequal nodes it was worse than none, 117 against 126%. |
| So many starts in each turn of a loop | Not built. It measures nothing, but an idle loop turns fast and floods a busy peer. |
| Let the line's length drive the start delay, with no change in the client | Not built. It keeps the integrator whose news comes late, which is what swings. |
| **A line at the coordinator, and a window in each store** | Built. Both are clocked by what ends, so neither has a rate to find. |

A first read takes a permit, and any commit that the node answers gives one back. Otherwise it ends after 200 ms. So it has no owner, costs no message, and nobody can keep one.
The limit rests at 1,024. It falls in proportion to the logarithm of the queue over 9 ms, to 128 at least, and rises without bound while it is used and there is no queue. Nodes with a line go by the
longest queue among them. Each frame says how long the line is. Above 50 ms a store halves its first reads at that node, down to one, and otherwise adds one.

## What we got wrong

The first version kept 99 to 108% in the simulator. One real node on one core, flooded by a cold generator with 300 stores, showed what that had missed. These are single runs of 25 to 30 s on a busy machine, whose peaks were 7,800 to 11,000.

| step | of the peak | what the timeline showed |
|---|--:|---|
| Only waiting transactions are left out of the 16 in progress | 37% | Not traced. By reading: a store that once has 16 at work goes round the permits, and so keeps them. |
| A store stays coordinated while any node is overloaded | 36, 39% | The limit rested at "none", and a permit covered only a step in the node's hands. About 40,000 took a snapshot in two seconds, and their conflicts lasted 15 s. |
| A permit lasts until a commit, and the limit rests at 1,024 | 68% | Those that chose their path before the line was known had no window. |
| The window comes last, just before the sending | 68% | After 8 s it was near the peak. Before that, thousands reached half their patience together, and were let in. Now a store that says it will ask again is sent back. |

A transaction that is sent back queues behind younger ones, and the queue expired only its head. That was found by reading.

## On real processes

`bin/lab overload --stores 2000 --pages 50000`, five nodes of 4 GiB on a quiet machine of 32 cores. Runs on 6 cores went in pairs, side by side. These floods lasted 35 to 54 s, and ended without the audit.

| | cores | peak | of the peak | µs a commit, at the peak and flooded | failed |
|---|--:|--:|--:|---|--:|
| A target of 6 ms, and at least 64 | 9 | 21,403 | 102% | 352, 348 | 491 |
| Targets of 2, 6 and 12 ms in turn | 6 | 11,532 | 108% | 413, 404 | 213 |
| Beside it: no permits, but stores stay coordinated | 6 | 11,777 | **66%** | 412, 748 | 1,375 |
| 6 ms and 64 | 6 | 15,193 | 93% | 347, 367 | 136 |
| Beside it: the same without `Starts` | 6 | 15,155 | 91% | 356, 376 | **68,594** |

A queue at the peak is 1 to 3 ms. In the flood, long turns drove the limit down to 64 every few seconds, where the peak has over 200 in use. So the target became 9 ms and the least 128, and one sample counts for four targets at most, not eight.
With those, in floods of 40 s, and with no wrong answer in 20 million checks:

| cores | peak | of the peak | every 5 s | failed | the stores afterwards, of new ones |
|--:|--:|--:|---|--:|--:|
| 9 | 20,441 | 100% | 75, 106, 82, 108, 105, 121, 94, 105 | 1,200 | 118% |
| 6 | 14,285 | 102% | 72, 100, 108, 109, 97, 115, 103, 109 | 586 | **80%** |
| 6 | 11,806 | 121% | 98, 140, 124, 113, 121, 112, 132, 128 | 438 | **66%** |

A low peak flatters the last row. The first seconds are still short. The last column missed its 85% twice, and that is not explained.

One node on one core, with TLS, was flooded for 25 s by a cold generator with 300 stores, beside one Python worker. Single runs on a busy machine, with peaks of 5,500 and 6,000. No answer was wrong.

| the flood's client | permits | of the peak | Python's `transact`: p50, longest |
|---|---|--:|---|
| Today's | yes | 76% | 14, 839 ms |
| 0.4.0 | yes | 66% | 19, 865 ms |
| 0.4.0 | no | 44% | 19, 3,950 ms |

We expected `PermitsTest` to fail if permits never expired. It does not: with no queue, the limit rises past those that are lost. `PermitLineTest` catches that plant.

## No regulator became needless

| | without it | |
|---|---|---|
| `StartDelay` | It is all that the direct path has. | kept |
| Its rule that a longer queue is only for a node that is overloaded alone | The second simulated flood above: 286, 277, 262, 221 | kept |
| `Starts` | 500 times the failures, above | kept |

`Restraint` and `Lag` serve single busy stores, which permits don't reach. They were not measured again.

## Limits

- Stores of 0.4.0 still leave for the direct path in a flood, and Python has no window. Both wait in the line for half their patience at most, and then go on. A flood of theirs is left to the start delay, as before.
- A read-only `transact` waits in the line too. Snapshots and `begin` don't.
- A few busy stores that overload a small cluster beside a crowd are sent to the coordinators too, which costs the nodes more than their direct frames would. Not measured.
- The hottest score can't take its share of twice the peak, so some of its transactions fail at their deadline.
