# Shares: priorities, fairness and overload by one mechanism

A model made the design and the runs. This replaces [the start delay](admission.md) and [the coordinators' permits](permits.md).

## The problem

A job that wrote scores back, with 64 threads and 1,000 keys a transaction, took the crawl's p99 to over a second, and nothing named it. Overload had four regulators: `StartDelay` and `Permits` in the node,
`BusyNodes` and `Windows` in the client. None knew who asked, and the permits acted only among six processes or fewer. All four are deleted.

## Who asks

| option | verdict |
|---|---|
| Once for a connection | Not built. Forwards, agents' routes and lost frames would each need state. |
| Once in a frame | Not built. With TLS, a node of 0.4.0 refuses a client's frame that has any new field. |
| **In each keyed request** | About 30 bytes, and one lookup at the leader. Requests that want no answer have none. |

A lock's owner is kept in its leader's memory, and not logged. After a change of leader, the next renewal brings it back for the primary.

## The mechanism

A leader counts each name's work: one for a read or prewrite, and one for each 2 KiB. The *share* is the heaviest name's work, scaled by how far the queue is from 5 ms, and 128 a tick at least. Once the queue has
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

**The target of 95% is missed.** The same command, on the machine of 32 cores with a quiet host, three clusters at once, two runs:

| | cores of nodes, generator | peak | of the peak | every 5 s | failed | µs a commit, at the peak and flooded |
|---|--:|--:|--:|---|--:|--:|
| Coordinated, 5 nodes | 6, 5 | 12,894 | **66%** | 79, 73, 58, 48, 75, 63, 67 | 975 | 431, 624 |
| | | 15,575 | **61%** | 68, 43, 54, 57, 72, 77, 54 | 6,523 | 355, 573 |
| `--direct`, 5 nodes | 6, 5 | 8,923 | 93% | 80, 95, 100, 79, 105, 88, 108 | 234 | 621, 616 |
| | | 9,912 | 99% | 103, 75, 94, 124, 100, 105, 89 | 593 | 566, 542 |
| Direct through an agent, 3 nodes | 4, 4 | 10,115 | **69%** | 76, 62, 40, 73, 71, 83, 80 | 925 | 333, 472 |
| | | 10,543 | **83%** | 103, 86, 89, 100, 75, 74, 53 | 1,682 | 265, 349 |

The old permits had kept 100% on the coordinated path, so **that is probably a step back**. Our one run of them beside this did not end in time. These floods ended without their audit.
The simulator keeps 95% on both paths, and the run on two cores had misled us. We have not found the cause. What we saw:

- 11 to 23 reruns for a hundred commits, against 2 at the peak. So far more seem to be under way than intended. Lower `queue-millis` and `least-share` are the next thing to try.
- In a flood on three cores whose generator was the bottleneck, one node gave 30,000 permits a second for 4,000 commits, and another stopped leading.
- [One window for all of a store's permits](shares-window.patch), narrowed by late answers, was built against that. It failed two simulated floods, and was no better in two noisy pairs of real ones.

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

A ration needs about 0.2 s of lasting queue, and a name with over 128 requests in a tick. It ends 0.5 s after its line was last in use. The start delay fell by only half a second in a second at first, so it was a suspect for
the [spells of the large runs](full-load.md). A trace of such a spell on 24 machines showed no start delay.

## Limits

- Java clients of 0.4.0 ask for no permits, and no longer get a start delay. Only `RequestRoom` bounds a flood of theirs.
- A queue that no node sees, as in a link agent or at the log's disk, starts no ration.
- The batch share is a fixed amount of work that shrinks as a queue forms. A light crawl leaves more over than batch work gets.
- Reruns need no permit. The hottest score can't take its part of twice the peak, so some of its transactions fail at their deadline.
- Python's transactions wait only for their coordinator's own ration, and not for the leaders'.
