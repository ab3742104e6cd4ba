# Splits, placement and repair: details

Passages that [the manual's page](../../docs/internals/placement.md) leaves out or says more briefly, as of `30fd3a53`.

## Where replicas go

Never on two [loops](../../docs/internals/architecture.md#loops) of one node. Beyond that, in this order of importance:

1. With no majority in one zone (`--zone`). That takes three zones. Each then holds a third of the replicas, so keep them
   equal in size.
2. On different machines (`--machine`), and then in different zones, as far as there are enough.
3. On nodes that are neighbours, so that a node shares buckets with at most 32 others. A zone with too few nodes to be
   among everybody's neighbours is used only by its own.
4. With up to 15 nodes that have equally many loops, on loops of the same index.
5. With one follower on one of the leader's four *mates*: its nearest neighbours with as many loops. Commits go to that follower first, so a node's
   replication shares packets. When a node dies, each mate leads about a quarter more, or half as much again where zones leave only two.
   No replica is moved just for this rule or the one before.
6. On the emptiest nodes. All loops count as equally large, so a node with more of them takes more. A node with less than
   twice its [reserve](../../docs/operations.md#when-a-disk-fills-or-hangs) free takes nothing.

Replicas move when a node is over 5% from the mean and a move would help, so a new node starts taking buckets at once. They stay while the data grows by a tenth in 3 s.
A group changes one voter at a time, drops its silent voters first, and takes no step that would leave it without a healthy majority.

## Failures

A node that returns is given its buckets to lead only once all its replicas have caught up, and a few at a time, over
15 s if they are busy, while its code is being compiled. Until it has caught up, clients and nodes ask other replicas first.

- **A node that keeps coming back.** Three silences of 1.5 s or more, each within a minute of the last, make a node
  `flapping`. It leads nothing, and its silences add up towards the 30 s, unless most of its zone shares them. A minute without one clears it.
- **A whole zone.** While several nodes of a zone are down, and they are most of it, their replicas wait for an hour
  (`zone-repair-millis`). Copying them would take long, and would put two replicas in one zone. Once most are back, the others have 30 s more. If the zone is gone for
  good, `node remove` its nodes.
- **[Maintenance](../../docs/operations.md#planned-work)** puts off all repair.

## Unequal machines

Most of a bucket's work is its leader's, so a weak machine leads fewer buckets. Each node reports the share of the time in
which its thread is at work or waits for a processor, and the control group averages that over 4 s.

| a node is busy | it |
|---|---|
| over 80% | hands leaders to other replicas, up to a tenth of them at a time, until it is at 75% or has a seventh of the mean share |
| 70 to 80% | neither gives nor takes |
| under 70%, and has not been over 80% for 20 s | takes leaders from those, up to 1.5 times the mean share |
| under 50%, likewise | also takes leaders until the shares are even |

A busier node makes larger batches, so 70% is normal under load. `status` shows how many buckets each node leads, and `top` how busy it
is. The metric `leader_transfers_total` stays flat once the shares have settled. If all nodes are over 70%, leaders move only from a node with a queue to those without: add machines.

## Slow nodes

A transaction waits for the slowest leader that it touches, so a slow node would cost more than a dead one. When a node answers too late, the cluster takes these steps:

1. **If it may only have too much to do, it is relieved.** That is when it uses about as much processor time as the others, and is over 75% busy or its loops queue for cores. It gives up a quarter of its leaders,
   as far as others have room, and half of the rest each time that it is still too late. The control group's leader logs that it `is overloaded`.
2. **Otherwise, or after three or four such steps, it is set aside.** It keeps its replicas and votes, but leads nothing, and clients stop using it as a relay. `status` shows it as `slow (cpu)`, `slow (disk)` or `slow (network)`.
3. **After 5 minutes it is replaced** (ten times `repair-millis`), as a dead node is, and filled again once it has recovered. About one node in 20 is replaced at a time.

To measure lateness, nodes that serve requests time round trips through a peer's network, thread and disk: 8 a second, and 50 while anything seems late. Each also reports its resent TCP segments, since one costs a client 200 ms.
The limit is [`slow-millis`](../../docs/settings.md#failure-detection) as a root mean square, or four times the median node's lateness if that is more. A node is too late after about 5 s over the limit, 2 s at twice the limit,
or 1 s if its own thread is also held up a third of the time. One that stands still for most of the time is set aside after half a second. One pause, however long, does not count.

A process of several loops that is three times as late as the median one is set aside whole, after 1.2 s, and returns a loop at a time. That holds for one process in six at most.

| so that | the rule is |
|---|---|
| the others are not overloaded | Up to two nodes in five may be set aside at a time, and one that is keeping up again gives its place to one that is slow. None is judged while more than that are short of processor time. |
| leaders don't flap | It gets a share of leaders again once it has kept up for 20 s (`probation-millis`). Each relapse doubles that, up to 21 minutes. |
| overload is not taken for illness | A node that is over 75% busy and under four times the limit is not judged while it has leaders to hand over. |
| a hot row is not taken for illness | A node that is saturated by one row keeps that row's bucket, and gives up most others. `status` warns of a row that gets over half of a node's requests, and at least 500 a second. |
| cold code is not blamed | A node is not judged in its first 10 s. |

None of this can affect an answer, or cost a request a third forward. At worst, leaders move that need not have.

## The control group and the oracle

They live on five nodes, apart by machine and zone, and replace their own members. They live on three in a smaller cluster,
and also where five would put a majority in one zone or machine and three would not. `status` says how many zones may fail.
They replace their members in a lost zone at once, except one whose place would give another zone a majority. `maintenance` puts that off.

Nodes started with `--role control` take them over and hold no buckets. Start three or five, spread over the zones: if they
would leave a majority in one zone, storage nodes elsewhere take some of their places. Storage nodes also fill the groups up to five with `--replicas` 5 or 6, and to seven with 7. A cluster of more than a few dozen nodes should have control nodes.

## Relays

| the cluster has | who relays |
|---|---|
| nodes with `--role relay` | They do, for all clients. |
| over 32 loops | Those also relay for the nodes, and each node's first loop does for its others. |
| over 32 nodes | There is at least one for every 32 nodes: the storage nodes with the lowest ids make up the number. With no dedicated relay, each client asks a node of its own choice. |
| over 8 relays | The first eight are *hubs*, which relay for the others. |

Each step adds a round trip to a timestamp. Dedicated relays save clients one of those, and spare storage nodes the work: start one for every 32 nodes, or for every 20,000 requests a second if that is more.
Nodes go round a relay that fails within a second, before the control group misses them.
