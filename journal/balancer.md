# The balancer: a ring for peers, and moves that must lower a sum of squares

## The problem

Bytes and leaders should end within 10% of the mean, replicas apart by machine and zone, and each node should share
buckets with only 16 to 32 others, so that messages batch and three random failures rarely meet in one bucket. It must
come to rest.

## Bounding peers

| option | verdict |
|---|---|
| Count each node's peers, and refuse moves that add one too many | In a grown cluster every node is at its limit, so a new node can join no bucket until links are shed. Not built. |
| Fixed cells of 17 to 32 nodes | Needs a stored cell for each node, and dividing a cell moves most of its buckets at once. Not built. |
| A ring, with replicas at most some seats apart | Built. It follows from the member list, so nothing is stored. |

Seats are ordered by id times the golden ratio. Nodes that join together, usually one machine's, then land evenly
spaced, and new capacity appears everywhere at once. A replica is placed within 14 seats of the others, and may stay up
to 16, so that one join does not make buckets illegal.

The bound costs copies, because only neighbours can take a dead node's replicas, and must then pass load on. In the
model, with 600 nodes, four to a machine, three zones and 41,157 buckets (a machine holds about 820 replicas):

| variant | most peers | copies after a machine dies | copies after one joins |
|---|---|---|---|
| reach 11, tolerance 4% (first version) | 18 | 2,623 | 2,594 |
| reach 11, tolerance 6% | 18 | 1,459 | 1,872 |
| reach 14, tolerance 6% | 22 | 999 | 1,314 |
| no ring, tolerance 6% | 267 | 823 | 648 |

The first guess, reach 11, left too much room for stretching and too few candidates: with three zones only a third of the
neighbours can replace a given replica. The default is reach 14 and 5%; at 6%, one run (3 nodes to 60) ended with a node
at 1.10 of the mean in requests.

## Passing load along is not enough

With moves between neighbours only, load spreads round the ring like heat. So an overloaded node with no light neighbour
moves all replicas of a bucket to the emptiest part of the ring. That is three copies for one, and it looked like a loss:
in the run above it raised the copies after a death from 1,328 to 1,459. It decides the case of a file that is far from
even, here one bucket that has become 8,000 on three of 600 nodes:

| | time to rest | copies | fullest node to the mean |
|---|---|---|---|
| neighbours only | not in 1,500 s | 274,540 | 26.7 |
| with whole-bucket jumps | 808 s | 36,472 | 1.05 |

Jumping at the first excess was wasteful, though. When a machine joined 300 nodes and needed 1,600 replicas, it cost 4,940
copies, against 3,546 with jumps only from 1.5 times the mean. With jumps from 1.2, growth from 3 nodes to 60 took more
than the twice-the-minimum that its test allows (17,399 copies for 8,550). The threshold is 1.1.

## Balance is not in a hurry

With eight moves a node, about 70 snapshots ran at once on a real cluster that had just grown, and operations waited up to
2 s on an overloaded machine; with one, 0.4 s. So balance gets two moves a node, and only repair and drains get eight. Since copies [yield to writers](copy-pace.md), both get eight.

That made growth from 3 nodes to 60 cost 20,623 copies for 8,550 needed. The old nodes could no longer shed fast enough,
so half-filled new nodes gave to emptier ones and were filled again. Now a node below the mean gives nothing while any
node is crowded: 13,661 copies. From 12 nodes to 96 it is 17,386 for 15,750, where the first version took 25,579.

The tables above were measured with eight moves a node.

## What is balanced

A node's load is its bytes plus a small weight for its share of the hash space, so an empty file spreads too. Leaders are
balanced on two measures at once, their number and their share of the hash space, since a bucket that has not split yet
draws twice the requests of one that has. A step is taken only if it lowers the sum of squares, which rules out cycles,
and only if one of its two nodes is outside the tolerance. A bucket that is due to split is left alone, because a slow
move would hold up the fixed order.

| growth in the model | buckets | time to rest | copies | fullest: bytes, leaders | most peers |
|---|---|---|---|---|---|
| 5 to 20 | 2,100 | about 2 min | 4,479 | 1.04, 1.05 | 19 |
| 12 to 96 | 6,000 | about 2 min | 17,386 | 1.04, 1.04 | 22 |
| 100 to 101 | 6,000 | under 1 min | 139 | 1.02, 1.01 | 29 |

## The rules in detail, at 0.5.0

Of equally good places for a replica:

- A zone with too few nodes to be among everybody's neighbours is used only by its own.
- With up to 15 nodes that have equally many loops, loops of the same index are chosen. No replica is moved just for that, or for mates.
- Replicas stay while the data grows by a tenth in 3 s. A group drops its silent voters first.

## A huge row

Replicas are spread by bytes. A bucket with one huge row counts for at most a fifth of all others, so that its nodes keep a share of the requests.
