# Shares: priorities, fairness and overload by one mechanism

A model made the design and the runs. This replaces [the start delay](admission.md) and [the coordinators' permits](permits.md).

## The problem

A job that wrote scores back, with 64 threads and 1,000 keys a transaction, took the crawl's p99 to over a second, and nothing named it. Overload had four regulators: `StartDelay` and `Permits` in the node,
`BusyNodes` and `Windows` in the client. None knew who asked, and the permits acted only among six processes or fewer. All four are deleted, but for [a delay for clients of 0.4.0](#clients-of-040).

## Who asks

| option | verdict |
|---|---|
| Once for a connection | Not built. Forwards, agents' routes and lost frames would each need state. |
| Once in a frame | Not built. With TLS, a node of 0.4.0 refuses a client's frame that has any new field. |
| **In each keyed request** | About 30 bytes, and one lookup at the leader. Requests that want no answer have none. |

A lock's owner is kept in its leader's memory, and not logged. After a change of leader, the next renewal brings it back for the primary.

## The mechanism

A leader counts each name's work: one for a read or prewrite, and one for each 2 KiB. The *share* is the heaviest name's work, scaled by how far the queue is from about 3 ms, and 128 a tick at least. Once the queue has
stayed above 15 ms, a name above the share gets a ration, which moves towards it. So fairness is no rule of its own, and a light name is never asked for a permit.

Batch names always have a ration while others work. That alone would still let a thousand keys in at once, so their requests also wait in a line, and enter 32 to a turn. The oldest
transaction goes first: if all 64 advanced together, all would hold locks.

| option | verdict |
|---|---|
| Only a line of requests in the node | Not built. What waits has a snapshot, and must be answered within a second. |
| A window in each client that a node's flag halves, below one if need be | Not built. Python would need its own, and the node could enforce nothing. |
| A permit starts one transaction | Built, and unsteady: see below. |
| **A permit serves one transaction after another for 0.4 s** | It bounds what is under way, with no message to give it back. |
| Nodes go by the longest queue among them, as the old permits did | Not built. In a large cluster, one weak node would keep every other that ever rationed at its floor. |
| **A permit is good only for transactions that need no busier node** | The client knows which those are. |

### One start for each permit

`bin/lab overload --stores 2000 --pages 50000`, floods of 35 s, one run each, three clusters at once on a machine of 32 cores whose host was busy.

| | peak | of the peak | every 5 s | failed |
|---|--:|--:|---|--:|
| Coordinated, 5 nodes | 10,928 | 68% | 92, 91, 68, 42, 49, 59, 74 | 2,331 |
| Coordinated, 3 nodes | 12,306 | 91% | 114, 78, 130, 107, 113, 91, 7 | 619 |
| Direct, 5 nodes | 6,420 | 148% | 139, 122, 165, 177, 165, 137, 130 | 91 |
| Direct through an agent, 3 nodes | 10,582 | 91% | 115, 131, 60, 78, 110, 86, 61 | 932 |

We had thought that so many starts in a tick would clock itself, since long turns make ticks rare. That holds for one node. The trace showed nodes with hardly any work beside turns of over 100 ms. We read it so:
a node that is not the bottleneck raises its rate until its whole backlog is let loose on the others. A rate that is a little too high builds a queue without end. A number under way that is twice too high only doubles the latency.

### Permits that last

Three nodes on two cores of a busy machine, with 2,000 stores, one run: 107% of a peak of 1,493, and 93 to 120% in each 5 s. The allowance still swung between 2 and 160 a tick, so it now changes over 40 ticks and not 16.

That still missed the target of 95%. The same command, on the machine of 32 cores with a quiet host, three clusters at once, two runs:

| | cores of nodes, generator | peak | of the peak | every 5 s | failed | µs a commit, at the peak and flooded |
|---|--:|--:|--:|---|--:|--:|
| Coordinated, 5 nodes | 6, 5 | 12,894 | **66%** | 79, 73, 58, 48, 75, 63, 67 | 975 | 431, 624 |
| | | 15,575 | **61%** | 68, 43, 54, 57, 72, 77, 54 | 6,523 | 355, 573 |
| `--direct`, 5 nodes | 6, 5 | 8,923 | 93% | 80, 95, 100, 79, 105, 88, 108 | 234 | 621, 616 |
| | | 9,912 | 99% | 103, 75, 94, 124, 100, 105, 89 | 593 | 566, 542 |
| Direct through an agent, 3 nodes | 4, 4 | 10,115 | **69%** | 76, 62, 40, 73, 71, 83, 80 | 925 | 333, 472 |
| | | 10,543 | **83%** | 103, 86, 89, 100, 75, 74, 53 | 1,682 | 265, 349 |

The old permits had kept 100% on the coordinated path. The simulator kept 95% on both paths, and the run on two cores had misled us. There were 11 to 23 reruns for a hundred commits, against 2 at the peak.
[One window for all of a store's permits](shares-window.patch), narrowed by late answers, failed two simulated floods, and was no better in two noisy pairs of real ones.

### Why floods lost a third

A second model traced each node's allowance and the stores' attempts twice a second, and changed constants during a flood. The host was busy, and one cluster's peak moved between 6,200 and 12,200, so it went by the traces more than by rates.

**The nodes' allowances ran apart.** Each integrated its own queue towards one aim, but any node's permits fill all queues. The calmest node rose to over 100 a tick and the busiest fell below 1. Stores then swung between the two, as they
heard the busiest one's pressure: from 125 under way to over 10,000, where 1,000 fill the cluster. Now a node's aim falls as its permits for each of its own transactions rise, as generators on one grid share a load. A long turn also counts for up to five ticks.

**Waiting stores woke fifty times a second,** to sweep their calls and their backlog. For 2,000 of them, that about doubled the generator's CPU for a commit. It fell behind, the nodes saw no queue, and they gave up to 100,000 permits a second, which were used
all at once when it caught up. A store that only waits now sweeps once a second.

| tried, for 10 s each | under way | verdict |
|---|--:|---|
| Only the stores' sleep | 4,000, up to 9,200 | 103% and about 80% of the peak, with up to 10% reruns |
| An aim of 2 ms and a least share of 48, without that | 500 to 3,700 | 107%, but the allowances still ran apart |
| Nodes go by the longest queue, or by their peers' mean | 50 to 2,900 | 72 to 87% by the longest. By the mean they still ran apart. |
| A store asks one node at a time, or for a quarter of its backlog | | No gain that showed |
| A transaction that began before any ration needs no permit later | up to 6,000 without one | Stores that wait for their thread forget the ration. |
| A fixed allowance of 6 a tick | 600 | Steady. Regulation that began from there had the best rate of its run, which pointed to the cause. |
| **An aim that falls with the allowance** | 1,450, up to 1,600 | 10,860 a second, with 3% reruns |
| The next 10 s, with the old rule | 3,800, up to 7,200 | 9,740, with 7% reruns, and down to 4,000 |

No node was set aside in the floods that were audited, and hot rows held only a few hundred reruns.

Floods of 35 s from 2,000 stores, one run each on that busy host, before [the least share shrank](bugs/queue-shown-as-45-ms.md) and with a first allowance of 0.3 for each start, not 0.5:

| | cores of nodes, generator | peak | of the peak | every 5 s | failed | µs a commit, at the peak and flooded |
|---|--:|--:|--:|---|--:|--:|
| Coordinated, 5 nodes | 5, 6 | 11,315 | 97% | 113, 96, 99, 83, 98, 90, 99 | 2 | 411, 411 |
| Direct through an agent, 3 nodes | 4, 7 | 9,971 | 96% | 73, 96, 95, 102, 107, 96, 106 | 77 | 303, 312 |

The first was audited, with no wrong answer in 4.7 million checks. Its p99 at half the peak, 5 s after the backlog, was 934 ms. That is not explained.
Beside the batch job the crawl's p99 was 32 ms, against 19 to 30 alone, and the job wrote 24,500 keys a second. Beside the same job not as batch, p50 and p99 were 100 and 438 ms, and it wrote 116,700.

**On the final code, 95% is not steady.** A coordinated run kept 87% of 11,037 (81, 85, 84, 86, 89, 101, 86), with 150 failures, 4% reruns and no wrong answer. Its p99 afterwards was 155 ms. We can't tell whether the host
or those last two changes cost the difference. A direct run kept 124% of a low peak of 6,916, with no failure.

With no backlog a permit serves only one transaction, so many permits then don't lower the aim. A ration also no longer lasts for a single late tick. Before those two changes, a coordinated run kept 101%
and one through an agent 116%, but the first one's stores afterwards had only 80% of new ones' rate.

### Clients of 0.4.0

They ask for no permits, and at first nothing held them back. 1,000 of them offered 18,000 a second to five nodes whose peak was about 12,000. Queues reached 470 ms, and they committed 5,516 a second, with 991 failures. So a node that rations
again names a start delay, which grows while its queue is long: 8,953 a second, with 2 failures. One run of 10 s each, with no wrong answer. `StartDelay` can go when those clients do.

### Beside other work

[shares.sh](shares.sh): three nodes on six cores of that machine, and a crawl of 3,000 a second from 200 clients. One run of 10 s each. The job writes other keys than the crawl's.

| beside the crawl | its p50 and p99, ms | the job's keys a second |
|---|--:|--:|
| Nothing, before and after, on two clusters | 10 to 12, 20 to 24 | |
| The job, as batch | 18, 37 | 24,600 |
| An export; an import; a backup | 14, 27; 13, 23; 15, 28 | |
| The job, not as batch | 218, 475 | 188,600 |
| The same without shares (its p99 was cut from the output) | 309 | 140,700 |

On an idle cluster the batch job wrote 190,500 keys a second, and 196,200 without shares: 97%. The crawl keeps its rate beside a job that is not batch, but is twenty times slower, since rations aim at a full node.
Sending such a name's requests through the batch line was not tried.

A tag's writing, parsing and counting took 85 ns in a loop. At twenty hops a commit, that computes to 0.6% of the crawl's cost. It was not measured on a cluster.

## Below the peak

A ration needs about 0.2 s of lasting queue, and a name with over 128 requests in a tick. It ends 0.5 s after the last long wait in its line or its node. The start delay fell by only half a second in a second at first, so it was a suspect for
the [spells of the large runs](full-load.md). A trace of such a spell on 24 machines showed no start delay.

## Limits

- A node that rations alone gives permits for the others' transactions too, and so aims lower than it should. With a simulated standing queue of 8 ms that no permit caused, ten clients' threads fell to 40% of their rate, and to 30% with the old rule.
  [That has been mended](ration-for-load.md), as has the last limit below.
- A queue that no node sees, as in a link agent or at the log's disk, starts no ration.
- The batch share is a fixed amount of work that shrinks as a queue forms. A light crawl leaves more over than batch work gets.
- Reruns need no permit. The hottest score can't take its part of twice the peak, so some of its transactions fail at their deadline.
- Python's transactions wait only for their coordinator's own ration, and not for the leaders'.

## The rules in detail, at 0.5.0

A transaction needs a permit of the busiest rationing node that has its first keys, and waits for it before it takes a snapshot. One that meets such a node only later goes to the front.
Each read of a snapshot needs a permit. Reruns need none. Python's transactions wait at their coordinator.

A node tells 128 names apart, and calls the rest `(others)`.
