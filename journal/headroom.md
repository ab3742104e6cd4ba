# Leaders by headroom

## The problem

On 150 small machines, processors differed by two times. Every node led its full share or nothing. The median loop was 67% busy and the worst
92%, a prewrite took 18 ms and 183, and 7 to 10 sound nodes at a time were set aside as slow (design-study figures). A second slow node of five was
never named, other programs' resends counted against a node, and a slow node was never replaced.

## The design

| option | verdict |
|---|---|
| A weight for each node, which a controller adjusts | It winds up, and is lost when the control group fails over. Not built. |
| Each leader hands over to a less busy follower by itself | Outside the [fence](two-forward-fence.md), and clients would not learn of it. Not built. |
| **The control group moves leaders from busy nodes to calm ones, and evens out only among calm ones** | Built. The table is the only state. |

Each order changes the estimate of both nodes at once, so the delay of the reports causes little overshoot. A pass orders 128 hand-overs at most, which at
600 nodes is 580 a second. Buckets that have been in place for longer go first, and a node keeps a quarter of its share, so one hot bucket is not passed round.

Lateness alone can't tell a saturated sound node from an ill one: both have long turns. So a late node that is also saturated first loses three quarters of its
leaders, and is called slow only if that does not help.

## What went wrong, in order

1. **Shedding while the takers refused.** A node takes nothing while it warms up. The giver stayed busy, so the controller went on ordering, and the
   giver fell from 32 leaders to 8 when they all came through. Now at most a tenth may be pending.
2. **Acting on a new control leader's first report.** That moved 13 leaders of 256 for nothing. It now waits for ten.
3. **Judging a relieved node after 0.8 s.** Its hand-overs took 2 s, since each is several of its slow round trips, and it was set aside meanwhile.
4. **Taking the busy share for load.** The first version moved leaders off any node above 50% that was 5 points busier than a neighbour. In the simulator a
   machine of half the speed went from 95% to 48% in 6 s and stayed there. On 150 real machines it never settled: 2.2 hand-overs a second on each node
   after 80 s, 0 to 424 leaders, and 45 nodes relieved. Nearly every loop was 60 to 72% busy, whether it led 72 buckets or 394, because a busier loop makes larger
   batches. The nodes that really fell behind were at 83 to 100%. So a node now gives only above 80% and takes only below 70%, and none gets more than 1.5 times the mean.
5. **Stopping at the threshold.** The node then sat at 80.0%. It sheds down to 75%.
6. **Ordering a hand-over to a node that is settling.** It stayed pending, and since splits go in order, the whole file stopped growing meanwhile.
   Nodes now report that state, and are not chosen in it.

A node's standing queue was the other candidate for the signal. It was not tried: it is zero until a node is overloaded, so it can't say who has room.

## What it gains by itself

`bin/simulate scale --nodes 6 --rate 600 --seconds 3`, with processors that differ by two times, and with frames kept in order, since reordered appends make every node
count as settling. The figures are of the sixth and seventh round, in one run each.

| | leaders | loops busy | p50, ms | p99, ms |
|---|---|---|---|---|
| Even shares | 54 to 56 | 61 to 97% | 61, 59 | 254, 211 |
| By headroom | 33 to 83 | 73 to 89% | 57, 56 | 256, 216 |

It took 25 hand-overs in 9 s, and none after that. The gain in latency is small, and the p99 there is that of the pauses. What it buys is a margin on the
weakest machine. In `HeadroomTest`, a machine of 0.28 times the speed is 200 to 300 ms late with an even share, and under 15 ms once relieved; without the wait in step 3, it was set aside.

## The oracle's node, starved or silent

One simulated run each: five unequal nodes that also host the oracle, 40 clients, 300 a second for each node, and a quiet p99 of 80 to 300 ms.

| the oracle's node | worst p99 of a second | p99 is back in the |
|---|---|---|
| is paused | 0.9 s | next second |
| runs a fifth of the time | 1.8 s | fifth second |

The starved node was named within a second, and led nothing within two. The median was back in the third. The slow transactions after that are probably those that it had asked
to wait: its start delay reached 1.1 s. Real processes took 3.5 s and 11 s before these changes, and have not been timed since;
`bin/lab failover --faults PAUSE_ORACLE,STARVE_ORACLE` does that.

## Probes

They cost a serving node 150 frames and 100 syncs a second. A node now probes 8 times a second, and 50 for 2 s after it has seen anything late. With 4 a second and 1 s, the
test with 10% loss missed its limit, though the next fault may have been the whole cause.

To a slow node all its peers seem slow. Ignoring the one worst witness fails with two slow nodes. Ignoring those whose *mean* lateness is twice the median's failed too, in two windows
of seven: a lossy node has twice the answers, so its mean is barely above its victims'. The *sum* of the squares works.

Resends are now read from each of the node's own sockets, at most once for each report, and count for no more than what that socket sent. This has not been tried under real loss.

## Deleted

- The exception for a node that helps a neighbour, and the rule by which a recovered node gave up its place. Relief and the larger limit replace them.
- The doubling of a move's patience ([why](moves-that-settle.md)).

## The rules in detail, at 0.5.0

| a node is busy | it |
|---|---|
| over 80% | hands leaders to other replicas, up to a tenth of them at a time, until it is at 75% or has a seventh of the mean share |
| 70 to 80% | neither gives nor takes |
| under 70%, and has not been over 80% for 20 s | takes leaders from those, up to 1.5 times the mean share |
| under 50%, likewise | also takes leaders until the shares are even |

A busier node makes larger batches, so 70% is normal under load. `status` shows how many buckets each node leads, and `top` how busy it
is. The metric `leader_transfers_total` stays flat once the shares have settled. If all nodes are over 70%, leaders move only from a node with a queue to those without: add machines.
