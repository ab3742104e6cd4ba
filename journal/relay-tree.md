# A tree of relays

## The problem

Every node asked the oracle itself to renew its leases, and reported to the control group's leader, which sent each of them every change of the table. In a design study,
3,000 simulated nodes committed 0 to 2 of the 20 transactions a second that each was offered, and the control group's leader was 66 to 86% busy.

## Options

| option | verdict |
|---|---|
| Nodes ask the dedicated relays | The study's prototype. It committed all 20, but 120 relays kept the oracle full, and it needs an operator. |
| Relays space their requests by their number | 18 ms between requests at 120 relays (computed). Not built. |
| The control group names the relays in the table | A relay's failure would have to be mended through the relays. Not built. |
| **Each node derives a tree from the table's members** | Built: a loop, its process's first, a relay, one of eight hubs. It keeps no state. |

Processes are listed with the dedicated relays first, and then by id, and a node asks only one before it. So no two tables can make a circle. A failed relay's nodes all turn to the same
next one, and are still combined.

## Why it is safe

- **Leases.** A new leader's floor needs a timestamp that was issued after it asked. A relay sends its request after all that it stands for have come, as it does for clients, and keeps no answers.
  A late answer only shortens a lease.
- **The fence and the safe point.** Reports pass unchanged. An old one gives an older view and older facts, as one that the network had held would.
- **Liveness.** Reports are numbered, and the leader's receipts come back down the tree. A node whose last three have none reports directly too, so it is silent for 0.8 s at most, where 1.5 s would count
  against it. If each step vouched only for the next, the waits of three steps would add up beyond that. The leader drops a relayed report that has been overtaken, or a relay that
  woke from a pause would bring a dead node back.
- **Large packets.** A sibling's padding crosses no network, so a node asks another process. It asks the leader the second time, since the relay's own MTU may be wrong.
- **A failover of the oracle** makes every relay fail at once. If all nodes then went to its successor, that would be late for all relays, and stay so. So they may go past their relays
  only 2,000 times a second in all. Nodes that stand in for a relay now have two requests in flight at most, as relays do.

A first version freed a place among those two after 100 ms. That sent more requests to a dead leader, and the longest wait in `LongestWaitTest` rose to 1,117 ms, over its limit. It is now an election's time.

## One late node

[The fence](two-forward-fence.md) waited for every live node. Now a node that sees a newer table in its peers' frames asks one of them after 0.5 s. After 1 s it forwards no client's request by its own
table. After 2 s the control group goes on without it, for up to one node in ten. Without the second rule, `LateTableTest` counts 9 refusals of a third forward, and with it none.
A late node that hears no peer either is cut off, which is a fault. Sweeps and the feature level still wait for all.

The late node's own buckets don't move or split until it has the order, and splits finish in order. So it can still stop the file's growth, once the others are a split for each node ahead.

## Measured

One seed each, in the simulator, which charges a node 85 µs for a frame in and out, and relays and control nodes half of that. It does not charge for the reports inside a bundle. All runs are
`bin/simulate scale --apart --spread 1 --round-trip 1 --slept 0 --no-pauses`, with the options below. Shares of the time are the median and the worst.

| options | commits a second and node | storage nodes | relays | oracle's leader | control group's leader |
|---|---|---|---|---|---|
| `--nodes 3000 --stores 1000 --rate 20 --buckets 16384 --seconds 0.5` | 18, 20 | 6, 13% | 7, 29% | 28% | 3% |
| `--nodes 3000 --stores 10000 --relays 200 --buckets 8192 --seconds 0.1 --rounds 3` | 152, 226, 273 | 50, **100%** | 32, 67% | 25% | 10% |
| The same with `--stores 3000 --popular 0.002` | 139, 256, 240 | 50, 63% | 22, 68% | 26% | 11% |
| `--nodes 128 --relays 0 --buckets 512 --seconds 0.3`, without `--apart` | 210, 247 | 52, **92%** | | 28% | 6% |

The last three were offered 250. The second is only 0.3 s of load, whose first round fills the pipeline: that took 15 minutes and all of a heap of 25 GiB. Nothing failed, 728,106 reads were checked,
and the median generator's p99 was 62 to 72 ms. **Exactly one node was over 70%.** One row is read by 1% of all transactions,
which is 7,500 a second. The third run keeps that at the 1,500 a second of 600 nodes, and has none over 70%. It has fewer clients, for lack of memory. Next to give way are the hubs.
The first two ran on drafts: the first had no [mates](mates.md), and both had other fallbacks for failed relays.

In the last run four nodes were over 70%, as many as it has appointed relays. They also lead buckets, and the run is too short for the balancer. At such a load, start dedicated relays.

## Open

- A row that a share of all transactions read had only its leader, until [shared reads](shared-reads.md).
- The control group's leader still reads every report, and a hub an eighth of them. Only their frames and the table's changes are bounded.
- Every client holds the whole table, and state for each node.

## The rules in detail, at 0.5.0

| the cluster has | who relays |
|---|---|
| nodes with `--role relay` | They do, for all clients. |
| over 32 loops | Those also relay for the nodes, and each node's first loop does for its others. |
| over 32 nodes | There is at least one for every 32 nodes: the storage nodes with the lowest ids make up the number. With no dedicated relay, each client asks a node of its own choice. |
| over 8 relays | The first eight are *hubs*, which relay for the others. |

Each step adds a round trip to a timestamp. Dedicated relays save clients one of those, and spare storage nodes the work: start one for every 32 nodes, or for every 20,000 requests a second if that is more.
Nodes go round a relay that fails within a second, before the control group misses them.
