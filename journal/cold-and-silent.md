# Cold processes and silent ones

This supersedes the figures of [hand-over.md](hand-over.md), and the starved node's of [slow-nodes.md](slow-nodes.md) and [headroom.md](headroom.md).

## The problem

On real processes a rolling restart held transactions for 1.7 s, a silent machine for 3.5 s and a split under locks for up to 8.7 s, and a starved node cost 11 s. In the simulator all were within their limits.
The design study blamed the JVM's second compiler, since the stalls were shorter without it (design-study figures: 277 to 672 ms against 1,425 to 9,830).

We watched `bin/lab failover` three ways: each thread's time on a core and waiting for one, `-Xlog:deoptimization` and `-Xlog:class+load`, and a patch to the client that logged every call over 100 ms with its
operation, nodes, forwards and retries. The last found most of the causes. A whole transaction's time had hidden them, because the hottest row's queue adds to whatever came first.

Unless they say otherwise, figures are of single runs on a busy machine: five nodes on 12 cores, 2,000 stores, 5,600 `crawl` transactions a second, and a quiet p99 of 35 to 90 ms. Other changes went in between them, so they show causes better than gains.

## Restarts

The hand-over itself took 10 to 30 ms. The code that it threw away, 10 to 35 methods a node, cost a third of a core for two seconds, and no loop was saturated. The stalls were these.

| seen | cause | change | longest, ms |
|---|---|---|---|
| The peers saw the sockets close 0.3 s after "stopped". Twice the process lasted 4 to 5 s more, with only a RocksDB thread running. | The JVM's exit waits 0.3 s for threads in native code, and the C library's then waits for running compactions. All that time the node is silent with open connections. | It closes its port and connections, and calls `_exit`. So does a node that fails. | At a stop: 580 to 1,110 before, and up to 320 after, but 860 at a run's first |
| At a return, a few prewrites at *other* nodes took 0.5 to 0.8 s. | We infer that they waited for questions about locks, which went to the first replica in the table: the new process. | Nodes and clients guess another replica while a node that was away says that it is strained. | 470 to 880 before; none of these after |
| What the new process forwarded took up to 0.4 s. | The answers queued behind 8 MiB of missed entries from each leader. | For 5 s it gets a window of 2 MiB. | 606 before, and 257 after |
| The first bucket that it led stood still for 250 ms. | Its loop loaded 260 classes, one by one. | `EarlyClasses`, below | |
| A new or resumed process's compiler took up to three cores, on a machine that four other nodes needed. | | One thread, with less to do, below | |
| A node that was paused while it warmed up was handed ten more buckets. | Its flag expired after 300 ms, and it counted as healthy for longer. | Silence counts as strain. | Not timed |

The smaller window was first given to every replica that lags. `CatchUpFaultsTest` then had one that did not catch up in time.

**The ramp earns its place.** With `WarmUp` switched off, the five restarts had a longest transaction of 946 ms and a p99 of 179, against 257 and 77.

## The first take-over

Under 20,000 locks no split showed in the latency at all. The slow calls in `split-under-locks` came with hand-overs to nodes that had just joined, and with only the first compiler too (342 ms, against 432).

Three nodes at 150 transactions a second, side by side, with node 3 restarted four times. The usual second's longest transaction took 20 ms.

| | longest around its first take-over, ms | verdict |
|---|---|---|
| As it was | 121, 112, 214, 109 | |
| **All classes of the node's modules loaded and linked in the background** | 110, 88, 32, 64 | Built. Lambdas are still linked at their first use, about a hundred of them. |
| JDK 25's ahead-of-time cache, from a training run | 15, 28, 38, 18 | The best, and not built |
| Running those paths at the start | | Not tried: it needs a second node in the process, on stand-ins for the disk and the network |

The cache is 59 MB and fits only the JDK build, jars and heap options that made it, so a release archive can't hold it. A node could write it as it stops, which took 11 s. But the rolling restart that matters most
is an upgrade, where that cache is void. Training at the first start would add a cluster's whole start and those 11 s to each node's absence. It is the next thing to build, as a step of installing.

## The compiler's options

Four clusters of three nodes ran at the same time on the same ten cores, each in a closed loop from two stores, for 50 s after a minute.

| options | server CPU a commit, µs | second compiler, s of CPU for three nodes | verdict |
|---|--:|--:|---|
| None | 271 | 48 | |
| **`-XX:InlineSmallCode=1000`** | 271 | 34 | Kept |
| And `FreqInlineSize=100`, `MaxInlineLevel=9` | 276 | 23 | It may cost 2% |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 290 | 35 | 3 methods thrown away at a hand-over and not 32, for 7% of every commit |

`-XX:-C1ProfileBranches` was meant to remove only the traps on untaken branches. It left 21 of the 32, and compiled for half as long again.

On a quiet machine at 9,800 a second, with all the other changes but the window, five restarts had a longest transaction of 1,311 ms and a p99 of 106. With `InlineSmallCode=1000` and `CICompilerCount=2` they had 159 and 45.
That is one run each, and the first also had the fresher machine and a busier host. The two options were not timed apart. Where each node has a machine to itself, the second probably gains less.

## A silent machine

| seen | change | the oracle's node is paused |
|---|---|---|
| Each of 2,000 clients waited its own 400 ms, at its next call there, until the table said `down`. | Frames name the partners that their sender has given up. A client believes that unless it has just heard the node itself. | p99 was back after 5 s, and then after 2 to 3 |
| Elections came after 0.8 s. The backlog took as long again, and beyond a second clients gave up their coordinators and did the work twice. | A partner whose beats have been on time for 7 s is given up after 400 ms, as if its connection had been reset. | The longest took 1,966 and 2,359 ms, and then 1,057 and 1,040 |
| At its return, turns on a hot row were held up for 1.4 s. | Peers' requests that piled up in the pause are sent back, as clients' already were. | 1,376 ms, and then under 200 |

A shorter `election-millis` would do the second too. It was not tried, since nodes that are short of time are often half a second late, and elections add to their load. Those nodes keep the whole time.
The price is that one pause of half a second now costs a sound node its leaders for a moment.

## A starved node

A loop that loses its processor in mid-turn is busy all the time. So a node with a fifth of the CPU looked like one with too much to do, was relieved first, and was named after 5.9 s. The simulator's
starved loops take no time, so no test saw it. Nodes now report how much of their busy time they had no processor. One that runs for under 0.7 of the usual node's time is not taken for overloaded: 1.9 and 2.8 s.

A node that has kept up for a while again gives its place to one that is slow now. That rule had been deleted, and its test given 8 s instead of 4.

| simulated, one seed | with | without |
|---|---|---|
| `SlowNodes`: p99 from 5 s after a fifth of the CPU, a slow disk, 100 ms of delay, 5% loss | 4, 4, 4, 4 ms | 83, 44, 404, 344 ms |
| `Absences`: a node that is up for 1.5 s in every 12 is repaired | after 39 s | not in 180 s |
| `Absences`: up for 8 s in every 12; transactions over 250 ms, of 9,000 | 31 | 144 |

## Three runs on a quiet machine

Five nodes on 12 cores and a dead sixth, 2,000 stores, 200,000 pages, and 8 s from a node's return to the next fault, where the manual waits 30. One search found a peak of 12,883, so the load was 9,018 a second.
Other machines of this size have held over twice that peak with five nodes, so this may be well under 70% of what the cores can do. The quiet p99 was 16 to 19 ms. None failed, and no answer was wrong.

| event | the three runs | limit | |
|---|---|---|---|
| The oracle's node is killed: longest, ms | 260, 216, 189 | 1,000 | Met, and the goal of 300 |
| p99 within 50 ms after, s | 1, 2, 1 | 3 | Met |
| It is paused: longest, ms | 1,040, 1,040, 1,057 | 1,500 | Met |
| p99 within 50 ms after, s | 2, 5, 2 | 3 | Missed once |
| All are restarted: longest, ms | 240, 274, 137 | 250 | Missed once |
| p99 over the quiet one | 2.7, 3.3, 2.6 | 2 | Missed |
| The oracle's node is starved: named after, s | 4.2, 2.8, 5.9 | 5 | Missed once |
| p99 within twice the quiet one after, s | 7, 6, 8 | 5 | Missed |

The last figure is read from that run's slow seconds; the score, which wants three good seconds within the fault's ten, gave none. The starved node is named later than at 5,600 a second. We did not trace that. The suspect is
that its peers, which coordinate, are then late too, which raises the limit. Nor was the third run's stall of 0.7 s traced, in the last two seconds of its pause.

**Three other figures of that day are spoilt.** To save time we ran `split-under-locks` three times at once, and then forty nodes, in what we took for the sleeps of `stale-clients`. They overlapped, and the host was short of cores too.
The splits' longest transactions took 709, 823 and 889 ms, against 342 to 512 in four earlier runs on a busy machine: all miss 250. The forty nodes had a p99 of 3.5 s. The stale clients, which woke beside them, did 18% of what current ones did afterwards,
and 117, 61 and 56% in three runs on a busy machine. A loss there is neither shown nor ruled out. All three need a machine to themselves.

## 22,000 buckets on a node

Three nodes, 100 stores, 1,000 a second, and one restart. With no fault at all, 30 to 280 log lines in ten seconds were about elections, and single calls took up to 1.5 s. The buckets' numbers were 420 apart.
When many replicas have work they are visited in turns, and that also put off a resting group's heartbeat, past its followers' patience. It now goes out in its own beat. The next run had no election in the half minute before the stop.

The restart still misses by far: the longest transaction took 3.1 s before that change, and 6.5 s after it. Handing over 7,300 buckets takes 3.4 s. In the second run nearly all of them went to one of the two survivors,
whose loop was then 93% busy for ten seconds. We did not find why. The simulator shares them out evenly, and so did the first run.

## Separate machines

Seven nodes and a dead eighth, and four generators with 500 stores each, all on machines of 4 cores behind a software tunnel: one run at 8,400 a second. The rate was taken from an earlier rig and was too high. The median machine was 88% busy,
a quiet second had a p99 of 130 to 175 ms, and the median transaction took 90 ms, which is about all that the hottest row can bear. None failed, and no answer was wrong.

| event | named after, s | p99 within twice the quiet one after, s | longest, ms |
|---|--:|--:|--:|
| The oracle's node is killed | | 4 | 1,172 |
| It is paused | | 2 | 1,212 |
| All are restarted in turn, 15 s apart | | The worst second's was 1,008 ms | 5,079 |
| A fifth of the processor | 0.9 | 6 | 4,129 |
| 100 ms of delay | 1.7 | 4 | 2,261 |
| 5% loss | 2.1 | 4 | 762 |
| A disk of 100 operations a second | 1.9 | At once | 1,212 |

The oracle had a new leader 0.12 s after the kill, and 0.44 s after the pause. The longest times of the restarts climb by a fraction of a second each second while p99 stays near 250 ms, which is the mark of the hottest row's queue.
Two nodes were set aside with no fault given. One ran for only 28% of the time and was 84 ms late, during the restarts. The other was idle, just after the load had ended, and had 63 segments sent again.

## An hour without faults

Four nodes on four cores ran `crawl` from 2,000 stores at 2,900 a second, which was 70% of their closed loop, before the changes above. Other programs shared those cores, at a load average of 60 to 100 on 32.
No node was set aside, called down or replaced, and none of 40 million answers was wrong. Five times a node was relieved of leaders.

It was no hour at 70%, though. In 817 of its seconds p99 was over a second, 5% of the arrivals were dropped and 3,120 failed. An hour on a quiet machine has not been run.

## Wrong guesses

- That thrown-away code made the stall at a stop. The loops were half idle; the node that had "stopped" was still there.
- That the locks or the splits made the stall in `split-under-locks`.
- That the second compiler makes the tail of forty nodes on one machine. Such a cluster runs without it.
