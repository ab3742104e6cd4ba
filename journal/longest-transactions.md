# The longest transactions when a machine fails

It supersedes what [Cold processes and silent ones](cold-and-silent.md) says of a starved node, and [Load or sickness](load-or-sickness.md) of whole processes in a cluster of six or more.

## How we looked

A patch logged every call over 450 ms, in clients and coordinators, with its last refusal, and every report that the control group judged. `bin/simulate scale --mishap` shows the same faults without a noisy host.

Real figures are from `bin/lab failover --stores 300 --pages 40000 --memory 2GiB --settle 8`, with nodes and clients on five cores of a machine whose load average was 55 to 90 on 32. No quiet machine was free, so 2,000 clients were not run.

## Causes

| seen | cause | change | by itself |
|---|---|---|---|
| After a silence the longest transaction took 1.04 to 1.07 s, in nearly every run | A coordinator with no replica of the bucket waited 1.35 s for its forward, so its client gave it up after 1 s. | Forwards end when their node's beats stop, here or by a peer's word. | 1,006 ms, then under 550, in `LongestWaitTest` |
| The survivors campaigned up to 85 ms apart | Silence was looked for once a heartbeat. | At each tick while a beat is overdue | Not timed |
| A starved node was named after 4.3 s, and the longest took 8 s | Its peers waited for it, so they ran for only 30% of the time to its 20, and it did not look starved. It answered no probe in some windows, and a slow disk raised the limit. | Two reports of ticks that are late for half of the time set it aside, if it runs for a quarter at most and few others stall. | 1.2 s and 1.5 s, in one run of a first form that took three reports |
| In the simulator, p99 stayed near 1 s for two seconds after it led nothing | Clients still obeyed its start delay. | Not that of a node which the table calls impaired or down | With the row above, p99 is back after 2.5 s, where it was not after 4 |

## Results

At 1,960 a second, which was 65 to 82% of each run's closed loop. The later build also has the [caches](ahead-of-time.md), and other changes of that day.

| longest, ms | before, one run | after, three runs | target |
|---|--:|--:|--:|
| No fault | 315 | 151, 256, 274 | |
| The oracle's node is paused | 1,237 | 791, 811, 1,294 | 800 |
| It is starved | 3,260 | 2,359, 3,162, 2,474 | 1,500 |
| All are restarted | 1,843 | 1,270, 4,555, 1,704 | 1,000 |

**The worst run misses all three.** Another run of the earlier build got a third of the usual processor time, and was overloaded throughout. A fourth of the later one, with more logging and no cache, had 3,473 ms for the starved oracle, and 930 for another starved node.

In the simulator (`--nodes 5 --stores 400 --no-control --speed 1.5 --rate 1200 --skewed --at-oracle`, one seed), the silence went from 1,073 ms to 811. The starved node's longest rose from 1,704 to 2,015, after p99 was back.
A lost machine of twelve, with three loops each, cost 582 ms and showed for a second even before, and a killed oracle 81 ms. So the 8 s and 1.0 s of [24 real machines](full-load.md) were not reproduced.

What is left:

- **A starved node reports late.** Its clock counts 100 ms for a turn at most, so two reports came 530 ms apart. It then took 270 ms to act on the verdict.
- **The experiment starves it less than it says.** Its signals are slow on a busy machine, so the node ran for 15 to 33% of the time, and the older rule was sometimes first.
- **The longest time goes on growing after p99 has recovered,** which is the mark of the hottest row's queue.
- The restart of 4.6 s was not traced, but [later ones were](#where-a-rolling-restart-is-slow).

A starved node could hand over by its own judgement, about half a second sooner. That passes no view barrier, and a merely crowded machine would then refuse third forwards. It was not built.

## Where a rolling restart is slow

We suspected the clean stop's new wait for benches. It is not that. In one run with two rounds of restarts, no cache, and seven shared cores, the ten stops took 140 to 218 ms, and no transaction that ended then took over 500 ms.
Starts took 6 to 8 s, and each slower second came at a return or in the 8 s after it.

| round's longest | what the logs show |
|---|---|
| 2,900 ms | The oracle and then buckets went back to the cold node 2.5 s after it listened. Commits fell to 1,200 to 1,600 a second of 1,960 for 3 s, and the node shed leaders again. The oracle's return in the other round cost 889 ms. |
| 2,458 ms | The rate fell a second before the node listened, so perhaps for other work on those cores. It recovered 3 s after. |

Keeping the oracle from a new process for longer is the next thing to try, on a quiet machine.

## With 2,000 clients

**A rolling restart is no slower than in 0.4.0.** The 4.6 s above and that release's 0.3 s came from different machines. On the same four cores, with two more for 2,000 clients at 2,450 a second and nothing else pinned there,
0.4.0's longest took 1,196 ms and its p99 was 297. This build with its caches had 754 and 192. That is one run each. The slowest second came as the cold node took its first buckets, and the oracle's node cost only 317 ms, so nothing was changed.
The same run had 762 ms for the paused oracle and 487 for the starved one. Its load was 64% of a closed loop on cold nodes.

Three clusters then ran side by side on a quiet machine, each with six cores and four for its generator. None failed, and no answer was wrong.

| | first | second | third | target |
|---|--:|--:|--:|--:|
| Closed loop, a second | 8,759 | 8,508 | 8,730 | |
| Peak with p99 within 50 ms, of which the load was 70% | 2,451 | 1,786 | 3,258 | |
| The oracle's node is starved: longest, ms | 197 | 182 | 373 | 1,500 |
| It is paused | 627 | 586 | 672 | 800 |
| p99 within 50 ms after, s | 4 | 5 | 2 | 1.5: **missed** |
| All are restarted | 210 | 215 | 369 | 1,000 |

The quiet p99 was 35 to 47 ms, so the search came down far, and the load was only 15 to 26% of the closed loop. That flatters the longest times, and leaves p99 little room to count as back. Separate machines were not run.

## Whole processes

Among 40 machines of 15 loops, one that lost a third to a half of its cores to its host took 16 s to shed its leaders. On 20 machines there were 329 reliefs and 42 set-asides in three minutes. Each loop was judged alone, by 10 to 60 answers a window.
Those loops were 20 to 70% busy and about 10% running, just as loaded ones are, so their reports can't tell the two apart.

| question | decision | why |
|---|---|---|
| The signal | The median loop's lateness, over three times the median process's | One hot loop does not count. |
| For how long | Three windows, 1.2 s | One pause can show in two. |
| If it was only load | One process in six at most | The others lead a fifth more. Smaller clusters keep to relief in steps. |
| After a failure | No verdict for 6 s | The heirs are late with the backlog. |
| Its return | A loop each window, after its probation, or after 5 s if another needs the place | The weak machine changed every 10 to 30 s. |
| A loop that is silent while its siblings report | Down after 9 s, and never flapping | In an overload such loops began 300 moves. |

`LoadOrSicknessTest` has both. This entry has no run of it on real machines.

## A hung link agent

Seven nodes, 300 transactions a second, on those five cores. Workers waited 0.6 s for the agent, and now wait 0.5. Less would leave its answer to a ping only 0.2 s, and a false alarm opens a connection from each worker to each node.

| | longest, ms |
|---|--:|
| 100 clients, no TLS, waiting 0.6 s, three hangs in a row | 1,073, 754, 676 |
| 8 clients with TLS | 1,155 |
| 100 clients with TLS | 5,669, and 8,159 in a run that was behind before the hang |

**With TLS the handshakes are the cost.** One run counted sockets and CPU, with 100 clients, 100 transactions a second and seven shared cores:

| | new connections | longest, ms | extra CPU |
|---|--:|--:|---|
| The first hang | 620, over 3 to 4 s | 3,899 | 8 s in the nodes and 4 s in the clients, compilers included |
| A second, while those were open | 0 | 541 | |

In memory, on one thread, a JVM's first handshake took 35 ms of CPU at the client and 50 at the node. Up to the hundredth they took 5.8 and 6.7, and after 1,500 still 2.1 and 2.6. Offering only a P-256 key share changed nothing clearly.
So the bound is half a second, and 5 to 20 ms of CPU for each pair of a worker and a process, over the cores that are free. Each process has two threads for that, which the generator's 100 clients share.

Standing connections would hide it, but they are what the agent is there to remove. Native TLS was not tried.

In another run the clients had over 500 direct connections before any hang, 15 s after they began. Probably their handshakes with the cold agent had taken over half a second.

### One handshake first

A worker that loses its agent now sends everything through one node of its own choice, which forwards it. The other connections get their turns a second apart, and all within 20 s. A call that is refused goes directly.
If the agent returns first, the rest are never made. It is the same without TLS, so that the simulator runs it.

Seven nodes and 100 clients with TLS, at 100 a second, on six cores of a busy machine, in alternate runs:

| | longest, ms | connections 3 s after the hang |
|---|---|---|
| Before | 3,047, 3,080, 2,212 | 725, 720, 715 |
| Now | 1,524, 1,434, 1,253 | 297, 293, 247 |

That still misses a second. These 100 clients share two threads for handshakes, which separate workers would not. `AgentFaultsTest` has a machine that is quick enough, and as an expected failure one that is not. There the longest takes [3.2 s](bugs/lingering-commits-cost-handshakes.md), probably since a forwarder is given up after 0.4 s, handshake or not.
The first takes 1.7 s without the change. A cheaper form of it with five workers passed either way, so it has fifty.

## A flood

`bin/lab overload` ran once with three nodes on three cores, and 2,000 clients on three more, at a load average of about 60. Every 5 s it committed 133, 122, 126, 104, 93, 101, 106, 119, 125, 91, 109 and 88% of its peak of 7,448.
That is 110% in all, but not 95% steadily. Five seconds after the backlog, p99 was 165 ms at half the peak.
