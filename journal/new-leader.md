# The short way of a commit

**The aim was twice the commits for each core. It was missed:** short phases showed a peak that was up to a third higher, but [a second measurement](#a-second-measurement) found no gain in rate or CPU. [The design](new-leader-design.md) asked for more to be replaced than was, and the last sections say why, and what is in the way.

## The problem

0.6.0 spends about 146 µs of a `crawl` commit in its loops and socket threads at its peak, and a prototype had needed 65. Each of a commit's 13 requests passed the client's engine, the router and the leader's lists of waiters, as protobuf messages.

## What was built

| piece | in place of |
|---|---|
| `Step`: a get, a lock or a commit with its answer, in one object. The leader answers it at once, or queues it behind its entry. Direct clients' requests become steps too. | A `RoutedCall`, two waiters and their lambdas |
| `ShortCoordinator` takes small reads and commits through steps. | The engine's calls, batches and futures |
| Flat records between a coordinator and a leader | A `Request` and a `Response`, each built twice |
| `HeldLock` is the lock, on leader and followers. It is written into an entry and read from one field by field, and kept in a table that goes by its number. | A `Command`, its builder, and a wrapper |
| [Fewer waits](batching.md) | |

**The short way only declines.** A step that meets anything else becomes the call that it would have been: on the leader as a forwarded request, and on its sender as a forward that began when the step left.
So no rule about silence, lost nodes, forwards or refusals is written twice. The rule that is, in `CommitOrder`, is the order of a successful commit's steps. `LockAnswers` holds the part that can go wrong.

We first meant the leader to answer "declined", and the coordinator to start again. But every read that misses the cache is declined, so data beyond memory would have paid a hop for most of them.

## Measured

Three nodes on six cores of an otherwise idle machine, 2,000 clients, 200,000 pages, after 40 s of warm-up. The phases lasted only 4 to 7 s, and each figure is one phase. No answer was wrong.

| closed loop, 768 at once | a second | p99, ms | loops and socket threads, µs a commit |
|---|--:|--:|--:|
| 0.6.0 | 20,144 | 67 | 146 |
| Steps, the coordinator and the records, with a core for each loop | 20,606 | 63 | 136 |
| And no socket threads, and no spaced syncs | 22,454 | 60 | 119 |
| And `HeldLock`, with one sync for a batch | 24,664 | 50 | 113 |
| And half of the clients on a socket thread | 27,553 | 56 | 118 |

The last two rows are from another machine of the same kind. Four further runs of the first comparison are left out, since the host took up to half of their time: both sides fell to 9,000 to 12,000.
A compaction costs up to 80 µs a commit while it runs, and moves a phase by a fifth. So no row shows its own gain beyond doubt.

afdbb2ea then took turns with 0.6.0, three times each. A second cluster ran at the same time on other cores and the same disk, and the first pair lost some time to the host. The phases had 4 to 8 s. No answer was wrong.

| three nodes on six cores | 0.6.0 | afdbb2ea |
|---|---|---|
| 512 at once: a second | 11,963; 15,091; 12,479 | 17,922; 14,764; 16,329 |
| Servers' CPU a commit there, µs | 388; 338; 307 | 290; 276; 257 |
| p50 at 3,000 a second, ms | 13; 19; 13 | 9.1; 4.8; 5.9 |
| p99 at 14,000, ms | 73; 56; 178 | 49; 48; 139 |
| p99 at 17,000 | 245; 58; 115 | 31; 30; 22 |
| p99 at 20,000, as the other cluster's load ended | 142; 46; 40 | **371; 61; 50** |
| p99 in the first 33 s, while the compilers work | 100; 79; 85 | **206; 103; 162** |
| **That other cluster:** seven nodes on ten cores, direct commits through one link agent, 512 at once for 20 s | 12,269; 14,162; 13,856 | 14,001; 15,538; 13,056 |
| Servers' CPU a commit there, µs | 504; 376; 388 | **503; 470; 482** |

So direct commits gained little, and cost more CPU where there is some to spare. We blame the [shorter waits](batching.md), but did not time those apart. The slower start was not traced: there are now two ways to compile.

## A second measurement

A model that had not written the code then timed it by [the usual method](costs-0.7.0.md#the-method), in turn, with a new cluster for each run. No answer was wrong.

| closed loop, 576 at once, 25 s of warm-up and 10 s | a second | p99, ms | servers' CPU for each, µs |
|---|---|---|---|
| 0.6.0 | 16,475; 20,236; 20,689 | 62; 45; 43 | 291; 239; 234 |
| 0.6.0, with two cores for each node | 16,217; 18,998; 19,454 | 62; 53; 54 | 265; 228; 219 |
| b90b5f3e | 22,590; 20,765; 20,237 | 49; 57; 110 | 235; 256; 260 |

| open loop, 30 s of warm-up at the full rate and 180 s | p50, ms | p99, ms | seconds with p99 over 50 ms | CPU, µs |
|---|---|---|---|---|
| 0.6.0 at 14,000 a second | 1,303; 21; 23 | 7,832; 44; 61 | 180; 8; 29 | 352; 283; 303 |
| c820b8ad at 17,000 | 1,237; 20; 14 | 13,632; 6,455; 897 | 180; 82; 23 | 323; 314; 298 |

The host starved both sides of the first open pair, which dropped over 100,000 transactions each. The new code's second run dropped 4,383, and 6 failed.

**So neither a higher rate nor less CPU is shown,** only a lower median. The new code began both quiet runs with a backlog from its warm-up, for 34 and 11 s. After that one run's seconds mostly had a p99 of 20 to 35 ms, but the other fell behind twice more. Nobody has traced that.
The two rates differ, so these runs can't say whether the new code is worse at 14,000. The start, the compactions and the way out of a backlog are the next things to profile.

## Where the loop's time goes

From a profile of the third row's code on a crowded machine, scaled to its 119 µs:

| | µs |
|---|--:|
| The kernel: two frames from and to a client, the peers' frames, and wake-ups | 37 |
| Applying entries, on three replicas | 14 |
| The leader: serving, encoding, answering and tidying | 13 |
| Netty, and the objects of 6,000 connections | 10 |
| Parsing clients' frames, and building their answers | 9 |
| The coordinator, and the steps' routing and records | 9 |
| Raft | 8 |
| Reading the rows' cache | 7 |
| Ticks, and all else | 12 |

The log, the rows and their compactions take another 70 to 130 µs on other threads. **With the prototype's loop, six cores would so be full at about 30,000 to 35,000 a second, and with ours they are at 25,000 to 28,000.**
No line above is large, and most of its samples are the first touches of objects that have left the cache.

## What was not built

The gains are estimated from that profile.

| part of the design | could gain | why not |
|---|--:|---|
| A flat form of entries | Under 1 µs | The cost was in builders and copies, and not in tags. Logs keep one form, and the upgrade needs no second writer. |
| Locks that point into their entries | 1 to 3 µs | They need copying out before they last, and direct clients' secondary locks always last. |
| Chains of locks in place of `Cell`, `Batch` and `Waiters` | 4 µs | The short way uses no waiter. Turns, listings, rechecks and the resolver all rest on cells. |
| A pass for each bucket and turn | Under 1 µs | The guards don't show in the profile. |
| Flat frames from clients | 6 µs, and 8 behind a link agent | The guards of limited certificates, the agent and Python all read requests. So the direct client's own cost is unchanged. |

## Wrong guesses

- **That the layers were most of the gap to the prototype.** Skipping them gave 10 µs of 146. The prototype's 65 was at 35,000 a second, with twice the batches, and it had no ticks, no generated classes and no applying on the loop.
- **That a commit could be handed over as "one more copy" at any step.** [Not after its decision](bugs/handed-over-commit-forgets-its-decision.md).
- That the simulator's scripts would fail if they could not see a flat record. Some did, but a hold that catches nothing can also pass. `FlatSteps` now spells the records out for holds, ambushes and traces.
- That more reads on the loop, 256 KiB in a turn and not 32, would help: 22,375 a second against 22,454.
