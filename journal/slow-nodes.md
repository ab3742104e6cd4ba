# Slow and flapping nodes

[Leaders by headroom](headroom.md) supersedes how leaders leave, the rate of probes, the count of resends, and how many nodes may be slow.

## The problem

A transaction touches about seven leaders and waits for the slowest. In the design study, one node of five that ran a fifth of
the time cut throughput to 19%, kept its leaderships and was called healthy, and one of 30 with delay or a slow disk tripled p99.
Raft can't help: such a leader still sends its heartbeats in time.

## How leaders leave

The control group sets one field of the node's entry in the table. A node that finds itself marked hands over all that it leads,
nobody hands anything back, and clients skip it. A full disk, a stuck one and flapping use the same field.

Rewriting the preferred leader of each of its buckets was the alternative: 270 entries, each behind the two-forward fence, which
waits for every live node, the slow one included; and as many again on the way back. It was not built.

## What is measured

| signal | sees | misses |
|---|---|---|
| The node's own timings | Disk, processor | The network; and a sick node is a poor witness |
| Clients' latencies | Everything | Needs a path from 2,000 clients to the controller, and blames a node for its hot rows and slow followers |
| **Probes between peers, answered after the log's sync** | Network, thread, disk | Loss (below) |
| **The machine's TCP resends** | Loss on what it sends | Loss only on what it receives |

A node probes one random peer every 20 ms, and is probed back in the answer. So each is timed about 100 times a second whatever
the size of the cluster, and only late answers are reported. The node's clock moves in ticks of 10 ms, which is a free noise
filter.

## What went wrong, in order

1. **Probing only in a tick that had served a request.** With the oracle starved, requests came in step with its spurts, so the
   probes found it awake. The simulator showed it. A node now probes for 300 ms after any request.
2. **"A node's word counts only against those that look worse."** It handles one slow witness. But on six overloaded machines
   with 2 cores, where all were 50 to 250 ms late, it made the best look perfect and the median good, and nodes were set aside
   in turn. Now only the few worst are not heard, and nobody is judged while a third are short of time.
3. **A limit of 8 ms on the mean.** With 4 cores and no fault, nodes were 10 to 20 ms late for seconds, and one was set aside
   twice in three minutes. The limit is 18 ms on the root mean square, and being just over it counts a third as much.
4. **Expecting loss to show between peers.** At 5% loss the probes saw a late answer in about one window of five: a busy
   connection repairs a loss at once. Clients' quiet connections wait 200 ms, and p99 stayed at 240 ms, against 90, with nobody
   named. The kernel's resend count was 0.02 to 0.06% without faults. It is counted as lateness, 200 ms times the root of the share.
5. **A hand-over that gives up after 350 ms.** A starved leader's round trip was longer. It served again, retried after 5.6 s of
   real time, and kept three buckets for all 12 s: p99 reached 10.7 s. An unfit node now waits 2.1 s and retries at once.
6. **A slow relay was trusted again**, because once clients had left it nobody timed it. A marked node keeps probing.

## Results

Six nodes and four generators, each on its own AMD EPYC virtual machine with 4 cores, through a software tunnel; 2,000 Stores;
`bench crawl --pages 200000` at 8,400 a second. That is 70% of 12,000, the highest rate tried, which was all committed. The quiet
p99 was 90 to 180 ms: in this rig even a light load is over 50 ms. Each fault lasted 12 s and hit three different nodes. The
times are those of the worst generator, to the second. A fifth of the processor is SIGSTOP for 80 ms of each 100.

| fault | named after | p99 within twice the quiet one after | worst second's p99 |
|---|---|---|---|
| A fifth of the processor: the oracle's leader | 1.8 s | 11 s | 5.7 s |
| The control group's leader | 1.5 s | 5 s | 2.4 s |
| Another node | 1.5 s | 4 s, but single seconds at up to 2.6 times | 1.2 s |
| 100 disk operations a second | 1.8 to 2.5 s | at once, but single seconds at up to 2.3 times | 0.27 s |
| 100 ms of delay | 1.7 to 2.0 s | 4 s | 0.97 s |
| 5% loss | 1.8 to 2.7 s | 4 s | 0.36 s |
| The node is paused, for comparison | | 4 s | 1.2 s |

From the fifth second on, the offered rate was committed in every case, as with the paused node. None failed and no answer was
wrong. An earlier run, before the fifth fix, agreed otherwise, except that during one slow disk one generator's p99 rose to 6.8 s,
for a reason that was not found.

The oracle's case misses 5 s. Its leaders had all moved after 3.1 s. But the heir then took the oracle, two more buckets and 3 s
of backlog on top of its own share, and was itself 50 to 200 ms late for 6 s. It was not blamed. Control nodes would avoid that,
and so might giving the oracle's heir no buckets. Neither was tried.

The cause that `status` gives is a guess: of seven slow disks, four were called a slow processor, because the node's thread ran
late too.

Without a fault, one node was set aside twice in that earlier run for a disk that really was the slowest, and one for 20 s at the
start of each of two bulk loads, with cold code. Eight more minutes at 8,400 a second set none aside. No run was an hour long.

## Flapping and zones

Repair waited for 30 s of unbroken silence, so a node that was up for 1.5 s in every 12 was never repaired. From its third silence
within a minute of the last, its silences add up, each for at most half the grace period, so that one long outage and two pauses
do not start a repair. Two silences would have been too few: an operator often restarts a node twice.

When most of a zone is down, repair would copy a third of all data, put two replicas in one zone, and later undo that. It waits
an hour. The rule goes by zone labels only. A rule for any large share of nodes was left out, since without labels it can't be
told from a disaster that needs repair most.

Maintenance is kept in the table as the time that is left, rewritten every 5 s. So it needs no clock, and a failover lengthens it
by 5 s at most.

## Hot rows

A count for each request would cost a hash lookup each. `RowSample` looks at about 400 events a second, at random gaps, and the
rest cost a decrement: 8 ns an event at 10,000 a second and 5 ns at 100,000, all included. Sampling only while somebody watches
would cost nothing, but `top` could then not explain what has just happened.
