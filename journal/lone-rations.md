# A node that rations alone

A model made the design and the runs. This mends a limit of [shares](shares.md) that [rationing only for load](ration-for-load.md) had left.

## The problem

On 8 + 8 virtual machines at 60,000 a second, three turns of seven had a p99 of 0.7 to 2.2 s, and the others about 0.2. Each node's metrics, read every 2 s, showed one node whose permits took 1 to 2 s while its queue was 0 to 5 ms.
With permits switched on and off by the clock, six turns each, p99 was 0.9 to 3.5 s with them and 0.3 to 0.9 s without. They can't simply go: offered 120,000 without them, the cluster fell to 60,000 in two turns of three.

A ration was sized for a flood, in which every node has one and gives the permits of about its own transactions. But a transaction asks whichever replica of its first keys rations. A node that does so alone must serve up to nine
times as many. So it began by cutting the rate to a fraction. Its rule that who gives more aims lower then held it to a queue of 1 ms, which such machines have with no load at all. It never grew back.

## Options

A node already hears in each frame whether a peer rations. Let *n* be the storage nodes that it hears from, for each of them that does, and nine at most. In a flood *n* is 1, and nothing changes.

Simulated: ten nodes, 1,000 transactions a second, and one node whose queue is 40 ms for half a second and otherwise 0 to 6. Transactions usually take under 0.1 s.

| | the longest, s | back to usual after, s |
|---|--:|--:|
| As it was | 8.1 | not within 6.5 |
| *n* times the permits | 0.75 | 3.5 |
| That, and an aim of at least *n* ms | 0.52 | 1 |
| **That, with *n* times the whole aim** | 0.49 | 1 |
| End a ration as soon as the queue is short | | Not built. In a flood the queues are short because of it. |

In `bin/simulate scale` with 20 unequal nodes, one seed each, the first 4 s of a flood committed 110 a second and node, against 92 before, and the next 4 s 211, against 198.
Beside one weak node that may not be set aside, the worst round's p99 fell from 4.0 to 3.0 s.

On real machines it was run only together with other changes. In [the full load](where-the-time-goes.md#the-full-load), 99% of the transactions waited under 60 ms for a permit.
On [8 + 8](where-the-time-goes.md#after-the-changes), offered 90,000 a second, p99 was 0.46 s twice, against 2.2 and 3.5 s.
