# Admission: a queue that the node keeps at its clients

This supersedes "Overload" in [crowd.md](crowd.md).

## The problem

0.2.0's client halved its calls in progress when most answers came 100 ms later than the fastest one ever had. On 150 machines at 250
transactions a second for each, with no fault, 13 of 50 generators failed or dropped work, and none did with that window off (design-study
figures). A pause, a long distance, a bucket without a quorum or idle observer workers each throttled a `Store`, some for good. All have
one cause: a client can't tell a node's queue from anything else that delays an answer. And the stores that gave way relieved nobody.

## Seeing it without 150 machines

`bin/simulate scale` now charges 35 µs for a frame received, 50 for one sent, and 2 to 12 for each thing in it. We fitted that to the real
run's frames and busy shares. Processors differ by two times and pause, and ten stores share a generator's pauses. At 250 a second on 30
nodes it gives 5,700 frames a second and loops 60% busy (81% at worst), where the machines had 5,850 and 67% (92%). Its p50 is 49 ms against
their 125, since its network does not slow down under load.

With 0.2.0's client, it does **not** collapse at those defaults, nor for 12 s at 330 a second, though one generator's p99 then grew from 0.4 to 1.6 s. It
does once its latency is near the real one: `--nodes 12 --rate 330 --spread 3 --round-trip 7`, in rounds of 4 s:

| round | commits a second and node | p50, median and worst generator | dropped | loops |
|--:|--:|--:|--:|--:|
| 1 | 319 | 100, 109 ms | 0 | 77% |
| 2 | 298 | 101, 205 | 0 | 73% |
| 3 | 296 | 111, 2,023 | 0 | 73% |
| 4 | 246 | 183, 4,293 | 1,883, all in one generator of four | 62% |

That is the real picture: one generator starves while the nodes get idler. Without the window, the same shape committed all of its load for five
rounds, with the worst generator's p99 at most 1.6 times the median's, and no node asked for a delay at the end of a round. That run is of later code, which also
keeps frames in order, so that its p50 is 175 ms.

A simulated transaction costs 1 to 2 ms of real time, spread thinly over the model's rows and checks. So floods are run with `--speed 0.3`.

## The signal

A tick waits for the loop as long as a frame in a socket's buffer does, so the lateness of ticks measures the queue ahead of the loop with
no help from the network code. The time of point reads that follow each other without a break measures the disk's. The node takes the larger,
and then the least over 100 ms and three ticks, so that a pause and the long turn after it count for nothing. The busy share would not
do: a busy loop just makes larger batches, and the small machines are 60 to 90% busy when all is well.

## Two designs

Both use that signal to set a time *D*, which grows at a rate in proportion to the queue's excess over 30 ms.

- **Refuse at the node**, as DAGOR does, by a priority on which all nodes agree: reads of transactions younger than *D* are refused, and the
  client backs off. It needs no change in the client. [admission-refusals.patch](admission-refusals.patch) applies to the commit
  "Aim at a queue of 30 ms".
- **Wait before the start timestamp**, as in FoundationDB, but for each node: every frame carries *D*, and a client holds a new transaction
  for the largest *D* among the leaders of its first keys. While *D* grows by half a second a second, half as many transactions start.

Credits, as in Breakwater, were not built. At full size a client reads from a given node once in three seconds, so a window can't be smaller
than what it already uses. A delay works the same for two clients and for 2,000, and the node keeps no state for them.

Four simulated nodes, 300 stores, 640 a second offered to each node. The best that one has held is about 330. Commits a second and node, in rounds of 3 s, one
seed each:

| | rounds | mean |
|---|---|--:|
| No admission | 112, 49, 40, 50, 30, 95 | 63 |
| Refuse at the node | 104, 22, 10, 3, 3, 0 | 24 |
| Wait, first version | 214, 243, 306, 294, 196, 120 | 229 |
| Wait, with damping | 248, 241, 267, 163, 142, 239, 130 | 204 |
| Wait, with fewer pings | 287, 273, 409, 270, 304, 194, 256, 155 | 269 |
| Wait, with both | 305, 272, 432, 328, 301, 286, 390, 357 | 334 |
| The same, with half the gain and a target of 15 ms | 309, 270, 434, 303, 332, 311, 384, 321 | 333 |
| **As built**: both, and growth capped at 1 and not 2. Later code, frames in order | 287, 251, 468, 341, 224, 286, 298, 213 | **296** |

Refusing is worse than nothing. A refusal costs two frames, which is most of what a read costs, and it is repeated. So the queue stays, *D*
grows, and more are refused. With two real stores, whose requests share frames, it did no harm: 95 to 109% of the peak, against 99 to 126% for
waiting (three runs each of 15 s). A longer back-off would mend it, but the wait would then hold a snapshot, which makes conflicts.

## On real processes: the target is missed with 2,000 stores

`bin/lab overload --pages 50000 --warm-up 25 --memory 2GiB`, three nodes, a minute at twice the closed-loop peak, three runs, every answer checked and none wrong.
The two columns ran side by side on separate cores of one machine.

| | 2 stores, nodes on 5 cores | 2,000 stores, nodes on 9 cores | wanted |
|---|---|---|---|
| Peak | 12,600 to 13,500 | 15,600 to 16,200 | |
| Committed, of the peak | 89, 104, 96% | **64, 69, 70%** | 90% |
| Failed transactions | 4,600 to 6,600 | 16,000 to 20,000 | |
| Buckets a replica short afterwards | none | none | none |
| The stores' rate afterwards, of new ones' | 110, 101, 103% | 84, 86, 98% | |

The runs with the delay off did not finish in the time that we gave them, so there is no control. With 2,000 stores the nodes also refused 90,000 to 560,000
requests, so much work got past the delay. [The cause was found later](falling-behind.md#overload-on-one-machine-the-queue-was-in-the-client), in the client. We had two suspects. The queue in the socket threads is not measured. And the hottest
scores take 30 commits a second and more, which a row can't do at a loaded cluster's latency: their transactions pile up waiting for turns, as reruns that no delay holds, and
ask again every second until their deadline. That would also explain the failures with two stores.

## What we got wrong

- **The node's own clock.** It counts a long turn as 100 ms at most, so that a pause is not taken for others' silence. With turns of a second,
  the delay grew ten times too slowly. Admission uses the real time.
- **We blamed the control law for the swings**, and tried damping and half the gain, which made them no better. The cause was the clients' pings: a node
  that owes an answer is pinged every 150 ms, so once turns were that long, 300 stores cost it half of its time, and it stayed there. A node that
  asks for a delay is now given as much longer to answer, up to a second. Only then did damping pay. The price is that its death is noticed that much later.
- **Letting the delay grow by two seconds a second.** It went on growing while work that was already admitted drained, to 6 s where 1.4 was right, and the
  node then idled for over two seconds. `HoldingBackTest` found it: 70% of the peak. It passes with a cap of 1.
- **The first peak with 2,000 real stores was taken on cold code**, 1,000 to 2,000 a second on four cores, so that twice as much was easily committed.

## The other regulators

| | verdict |
|---|---|
| `Congestion` | Deleted. |
| The budget in `Backoff` | Deleted. No gain was ever measured, and calls to one dead bucket used it up for all others. |
| The client's two `Admission`s, the node's limits, `AnswerFlow`, `LockMemory` | They measure no time, and are bounds on memory. Kept, and listed as such. |
| `Restraint` | Kept for its gain in [hot-rows.md](hot-rows.md), and given a gauge. It does hold bystanders, for 50 ms at most. |
| `CatchUp`, `Backlog` | Kept apart: one paces the sender, and the other the writers. Their gains are in [failover.md](failover.md) and [tails-on-disk.md](tails-on-disk.md). |
| `BulkQueue` | Kept, though its gain has not been measured alone. |
| `Backlogs` | Not a regulator: it asks buckets what observers have pending. |

## Limits

A node does not see a queue in its network, or at its followers. Clients of 0.2.0 ignore the delay, and keep their window.
A node that is late for another reason than load holds transactions back to no purpose, until it is set aside or has under 100 requests a second.
