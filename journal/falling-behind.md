# Falling behind: what the run on 600 machines met

[That run](full-size.md) failed 211,000 transactions and dropped 2.5 million. We had no machines to run it again, so each of its troubles was
made to happen in `bin/simulate scale`, on slowed processors, and traced there. All figures are of single seeds unless they say otherwise. **None of the cures has run at full size.**

## A hot row committed nothing

The hottest score was drawn 11 times a second, and a row could take five. We had explained the failures by that difference, but all 11 failed.

Turns go to the oldest ticket. Once the queue is as long as the timeout, the oldest ticket is one whose client has just given up, and its request stays at the leader
for up to a second more. So each turn went to nobody, and expired after a second. A waiter that gives up now releases its place. In `HotRowsTest`, a row that is offered twice its rate
of 23 a second committed none before, and keeps over 70% now. What is offered beyond a row's rate still fails: that needs a [counter](hot-rows.md#counters).

## A generator that fell behind stayed behind

A slow processor did not show it, since a store already takes its own long turn for a pause. What it can't see is a queue ahead of its sockets, as in those machines' tunnel. So `--narrow` puts
one generator's frames through one queue, which its load nearly fills, and stops it for 2 s.

`--nodes 60 --stores 10 --rate 2 --seconds 6 --narrow 3200`, in the fifth round:

| | requests for a commit | p50 | dropped, of 720 |
|---|--:|--:|--:|
| Before: 200 ms more patience for each false alarm | 815 | 25 s | 687 |
| `Lag` | 21 | 3.8 s | 143 |
| `Lag`, and fewer renewals | 15 | 82 ms | 0 |

Each node that owed an answer was pinged every 150 ms, gone round after 400, and asked again after 2.5 s. All of that grew with the lateness, and added to it. `Lag` takes the time of the newest
request that any node has answered, and gives every node twice that on top. One prompt answer ends it. That left the renewals, a request and an answer every 300 ms for each commit. A store
that lags, or knows of an overloaded node, now renews every 800 ms and asks for no answer. The price is that a pause of 0.7 s, and not 1.2, can then cost a rerun.

A limit on the nodes that a store may doubt at once would have needed no measure. It was not built: it would take a zone's loss 3 s to be noticed.

## The start delay wound up on a weak node

`--nodes 12 --speed 0.2 --round-trip 8 --rate 55 --weak-node 0.3`. On the real machines such nodes were not set aside, so that is switched off (`--set SLOW_MILLIS=0`).

| the weak node's delay, in seconds, after | 5 s | 10 s | 15 s | 20 s | 25 s |
|---|--:|--:|--:|--:|--:|
| Before | 3.2 | 6.3 | 9.9 | 12.1 | 13.9 |
| The target grows with the delay; no leaders move for headroom | 1.8 | 3.6 | 5.4 | 7.0 | 9.0 |
| **And a node with a queue is helped by any without** | 2.0 | 4.3 | 4.2 | 3.2 | 2.6 |

We had thought that a bound on the delay was the cure. But this node really is overloaded, and its excess has to wait somewhere until leaders move. They did not move, for two reasons. A taker had to
be under 70% busy, and none was. And the delay held the queue at 50 ms, which hid it: with no delay at all, the node lost its leaders within 10 s.

So the target now rises by 1 ms for each 20 ms of delay, from 30 to 90 ms. A lone node that is merely late by less than that never asks for over 1.2 s. The balancer adds the lateness of a node's ticks to its
busy share, and a node with a queue gives leaders to any that has none. Without the limit of 90 ms, the bottleneck of a flooded cluster had a queue of 450 ms, and commits fell from 166 to 101 a second and node.

## The wake

`--cold` holds each connection's first frame for 0.2 to 3 s, and starts all code at 0.4 of its speed. With `--nodes 20 --speed 0.15 --round-trip 8 --rate 46`, which keeps warm loops 90% busy:

| | p99 in rounds of 5 s, in seconds | longest delay |
|---|---|--:|
| Before | 4.2, 6.6, 8.5, 8.4, 6.7 | 6.0 s |
| With the cures above | 3.9, 3.0, 1.2, 0.5, 0.5 | 1.3 s |
| With the mean queue of the last flood below, as built | 3.9, 5.5, 4.5, 0.6 | 3.7 s |

The connections were over within one round. What lasted was the delay that the cold spell had wound up on the weakest nodes. Stores still go round nodes to which they are only connecting: 7,400 forwards
in the first round, and 5,400 before. We left that, since it ends by itself and a dead seed must still be passed over in 400 ms.

## A flood, and third forwards

`--nodes 4 --stores 300 --speed 0.15 --rate 30 --flood 200`, with direct commits. Commits a second and node, in rounds of 5 s:

| | rounds |
|---|---|
| `Lag` alone | 103, 155, 43, 53, 89 |
| Fewer renewals while a node asks for a delay | 109, 174, 120, 117, 169, 143 |
| The same, with the sum of a transaction's nodes' delays and not the largest. Not kept. | 116, 183, 126, 117, 166 |
| No sudden relief of a node that is only the bottleneck (two seeds) | 109, 196, 177, 192, 196, 180; and 114, 183, 168, 174, 166, 145 |
| The same, with the mean queue (below) | 106, 186, 109, 131, 162 |
| **And any relief only as far as others have room** (two seeds) | 108, 203, 183, 189, 181; and 117, 191, 191, 191, 172 |
| No start delay | 11, 12, 15 after the first |

In the collapse, up to half of what the overloaded node received was renewals. And under overload one node always has the queue, so `SlowNodes` took three quarters of its leaders at once. That swamped
the next node, which was relieved in its turn. Such a node is now left to the balancer. Barring nodes that lately had a queue from taking leaders was tried too, and added nothing.

That thrashing also gave the one third forward that we could trace. A request waited 750 ms in the queue of a node that had led its bucket. Meanwhile the bucket went back to its first leader, outside the fence, and from there to the target of
a pending hand-over. So it takes a queue as long as the election time, as the real nodes had in the wake. No run of the bold row had one. It is still possible wherever a node is that late.

## Overload on one machine: the queue was in the client

With 2,000 stores, 64 to 70% of the peak was committed. We suspected the socket threads and the hot rows. A trace of every loop showed that the nodes hardly ever asked for a delay, and rightly: their queues were
short. The *generator's* network threads had turns of 1 to 1.8 s. A transaction takes about seven turns, so it held its snapshot for seconds, and half to three quarters of the commits needed a rerun. Over half of
all turns on rows expired.

A thread now starts at most 64 transactions in a turn, for all of its stores in rotation (`Starts`). That is a count, and measures nothing. The trace did show socket threads with turns of 120 ms
beside a loop with no queue, so the start delay now goes by those too.

Coordinated commits then became the default for a crowd. They relieve the client, and the same flood fell on the nodes: 61% of the peak, on a shared machine. That trace showed three more causes.

- **The signal was the least lateness in a tenth of a second.** Real turns vary, so one short turn among turns of 100 to 300 ms hid the queue. The delay stayed under a second with 30,000 requests in progress on a
  node. It is now the mean over 0.3 s, by time, without the two longest turns.
- **The longer queue that we had just allowed a weak node** was allowed to all, and the conflicts grow with it. It now holds only while under a third of a node's peers ask for a delay.
- **Questions about locks were the nodes' largest work.** A primary answered "undecided" at its next sweep, and was asked again at once: ten times a second for each lock in somebody's way. It now holds the
  question while its lock lives.

The three were not measured apart, and **the target of 90% is still missed**. All of these are single runs of `bin/lab overload --pages 50000 --stores 2000`, with five nodes on 9 cores of a shared machine:

| | flood | peak | committed, of the peak |
|---|--:|--:|--:|
| Direct, before (two runs) | 30 and 20 s | 10,100 and 6,200 | 96, 74% |
| Direct, with `Starts` | 20 s | 7,200 | 124% |
| Coordinated, with `Starts` | 35 s | 16,300 | 61% |
| Coordinated, with the three cures | 25 s | 9,600 | 81% |
| The same, with the machine calmer | 60 s | 23,400 | **64%** |

A low peak flatters a run, so only the last row says much. There the delay held the nodes' queues near 30 ms, as it should, and yet they had up to 68,000 requests in progress. Two commits in three needed a rerun, and a third of the turns
expired. At that rate each of the 50,000 pages is rewritten every 2 s, and a transaction that waits in many queues of 30 ms holds its keys for a good part of that. So we think that what is left is contention, which
no queue shows: conflicts make waits, and those make conflicts. Not tried: a larger data set, which would test that; a shorter `queue-millis`; and making reruns and the waits for locks count towards the delay.

Three runs of the final code on a quiet machine gave 58, 59 and 63% with 2,000 stores, and 101, 106 and 103% with two. With 2,000, each run committed about 35% in its first ten seconds and climbed to about 70%.
Contention alone would not climb like that, so the start delay probably overshoots at the start and comes down too slowly. That is not traced. Two stores were at 138, 80 and 73% of new ones' speed afterwards, which is not explained either.

## The leader balancer did not settle

A node that was over 80% busy for a spell gave leaders away, and got them all back 20 s after it fell below 70%. On machines whose busy share follows their host and not their load, that never ends. In
`HeadroomTest`, one such node of eight caused 100 hand-overs in 80 s. Now only a node under 50% takes leaders for the sake of even shares, and there is one. Topping a busy node up to half of its share was tried first, and left 31.

A weak node also stopped shedding just below 80%, and was carried over it again by noise. It now keeps to the lower limit for 20 s, and the test is strict again.

Not all of the 1.5 elections a second were the balancer's: each split is one too, and a node with long turns lost resting groups to timeouts.
