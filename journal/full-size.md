# A quarter of the user, and the whole

All machines were virtual, on shared hosts, and talked through a software tunnel that takes more of their CPU than lhstore does. Their processors
differ by up to two times. Storage nodes and relays had 2 cores and `--memory 4GiB`, and generators 4 cores.

## A quarter: no collapse, and no faster

150 storage nodes, 6 relays, 3 control nodes, and 50 generators with 10 clients each offered 37,500 `crawl` transactions a second. The file began with
20,480 buckets of 1 MiB and 10 million pages, and kept splitting. The first row is a design-study figure, from other machines.

| build | measured | failed or dropped | third forwards, load included | median generator's p50, p99 (ms) | worst p99 |
|---|--:|--:|--:|--:|--:|
| 0.2.0 | | in 13 generators | 200 | 125, 435 | the deadline |
| No `Congestion`, leaders by headroom from 50% busy | 70 s | 0 | 0 | 109, 444 | 475 |
| With the start delay, the flush policy, and headroom from 80% | 40 s | 0 | 0 | 142, 457 | 2,818 |
| The same cluster | 35 s | 0 | 0 | 127, 391 | 3,637 |
| The same cluster | 35 s | 0 | 0 | 127, 322 | 3,031 |

No answer was wrong. In the 70 s run one generator's machine was lost, so it has 49 reports. In the last three the worst generator was always the same
machine, whose host took 2.3 of its 4 cores; the next worst had 1.14 to 1.27 times the median p99. The two sets of machines differed, and so did the data
folder's file system, so the rows say nothing of which build is faster. We had hoped for 0.6 of 0.2.0's latency and got about 1.

The first balancer chased noise: every node's loop was 60 to 70% busy whatever it led, since a busier loop only makes larger batches. Each node handed
over two leaders a second. [headroom.md](headroom.md) has the cure. It is not a whole one: in the last run the median node still won 1.5 elections a second, during
15 s that overlapped the generators' audit.

## The network's limit, and the product's

The same load for each node, from clients about as thin, on fewer machines:

| storage machines | handshake, median and p90 (ms) | a prewrite in its node (ms) | the loop waits for a core | p50, p99 (ms) |
|---|--:|--:|--:|--:|
| 30 of 2 cores | 1.9, 6.0 | 14 | 43% of the time | 57, 111 |
| 24 of 4 cores | 2.2, 3.3 | 3.7 | 9% | 31, 63 |

Each is one run. With 4 cores a commit takes 14 round trips' time, as on an almost idle cluster. So on 2 cores at least half of the latency is waiting for a core.

## The whole: it stands, and does not pass

600 storage nodes, 24 relays, 3 control nodes, and 150 generators with 14 clients each offered 150,000 a second for 40 s of warm-up and 300 s more, on 40 million
pages and 2 billion scores. It was run once, on the commit "Draw a disaster in one seed of ten, and trust what an emptied disk has got back".

**`init` ran a control node out of memory**, which cost a quarter of the time that we had. [founding-at-size.md](founding-at-size.md) has the cause and the fix, which has not
been run at this size. The run went on with 24 GiB for the control nodes. Loading took under two minutes.

The clients slept while a smaller bucket size was set, and woke together. Then 180 workers were to die in their commits, the oracle's leader was killed at 160 s, and a machine was
destroyed at about 215 s. 800 rows held 300 locks each for the last two minutes.

| seconds | committed a second | failed | dropped | the median generator's p50 and p99 of a second, roughly (ms) |
|---|--:|--:|--:|--:|
| 0 to 60 | 122,000 | 109,570 | 1,580,208 | 1,500, 19,000 |
| 60 to 120 | 151,000 | 82,007 | 150,266 | 350, 17,000 |
| 120 to 180 | 147,000 | 8,586 | 265,995 | 280, 3,500 |
| 180 to 300 | 146,000 | 10,210 | 519,790 | 205, 1,300 |

In all, 142,187 a second, with 189 million checks and none wrong. Ten generators' closing audits did not finish, and 54 outcomes stayed unknown. The chains of versions across generators were checked on a sample of one row in 50.
The loaded round trip from six generators had medians of 6 to 34 ms, so twelve of them are about 150 ms.

- Of the locked rows, 44 split and 7 moved. None was wrong, and two owners lost their locks to expiry.
- 120 workers died, and each left all or nothing. The third program met a conflict on a key of its own, we think after its locks had expired, and stopped.
- The kill and the destruction each show as a few seconds of raised p50, to 350 and 530 ms at most.
- 28 requests were refused for a third forward, all before any node was given a fault. We did not trace them. Overloaded nodes were losing leaders by election then, which no fence covers.

What went wrong, as far as the counters show ([falling-behind.md](falling-behind.md) traces each in the simulator):

1. **The wake took two and a half minutes to drain.** Cold generators opened 1.3 million connections through a tunnel that delays first packets by seconds, and the nodes were at their CPU limit
   even without that. Twelve million requests were forwarded. The simulator models neither connections nor cold code.
2. **The start delay winds up on a single weak node.** It holds only transactions whose *first* keys are there, which is a third of that node's requests and none of its work as a follower. So it
   grows by a second each second until the leaders have moved. Nodes asked for 16 to 34 s during the wake, and those transactions failed. At two minutes, 14 of 575 nodes still asked for over a second, for queues of
   under 0.2 s. That probably makes the later p99. A delay for one node should be bounded by what it can relieve; nothing was tried.
3. **Seven to nine generators never recovered**, and all the later drops are theirs. Most were near their CPU limit and sent up to 34,000 packets a second where the others sent 20,400. The extra are probably pings,
   renewals and resends, which a client sends more of the later it is. Two sent no more than the others, so that is not the whole cause.
4. **About 30 transactions a second failed in the other generators too**, late in the run. We have only each generator's first failure, so the cause is unknown. The hottest score is drawn 11 times a second,
   and a row takes five at this latency, which explains a part.

Not measured: throughput per core at saturation. Not built: a row that 2% of all transactions read still sends them all to one node.

## Again, with 0.4.0

These runs looked for faults and not for speed. They shared 8 cores of a busy machine, and each was made once.

**Real processes.** In `bin/lab bad-day`, clients sleep through 300 splits under 600 locks and wake together. Then twice the peak is offered for a minute, while the oracle's leader is killed and 30 workers are to die.
A process could open only 20,000 files, so 2,000 clients and 24 nodes did not fit in one run. Neither run had relays or coordinated commits.

| | failed in the wake | in the flood | afterwards | third forwards | nodes that ended | checks, none wrong |
|---|--:|--:|--:|--:|--:|--:|
| `--nodes 24 --clients 750 --memory 512MiB` | 0 | 588 | 0 | 0 | 0 | 402,927 |
| `--nodes 8 --clients 2000 --memory 1GiB` | 0 | 1,777 | 0 | 0 | 0 | 612,844 |

Every client committed afterwards. In the second run 11 of the 30 workers failed before their deaths, ten with a conflict on a key of their own. A prewrite that is sent again after its rollback gets that answer; we did not confirm that these were such.

**The simulator** found that [the clients of a late relay swamp the oracle](bugs/late-relay-swamps-oracle.md). With that fixed:

- `--nodes 30 --stores 2000 --speed 0.1 --round-trip 8 --rate 12 --flood 80 --rounds 12 --cold --faults`. The minute's flood is about five times what the nodes can do, and commits fell from 9 a second and node to none.
  The backlog went in 53 s. The next two rounds committed 4 and 9 of the 12 offered, with no failure; before the fix, none. No client was refused a third forward until the faults, and 27 then.
- `--nodes 600 --rate 20 --seconds 2 --rounds 5 --cold --faults`, with 2,000 clients that were 472 splits stale. Four rounds committed 0, 1, 23 and 28 a second and node, and no transaction failed.
  But 1,683 requests were refused a third forward. The 19 that we looked at were for the oracle, which was swamped by the nodes that stood in for relays and had changed its leader. That is [still open](../README.md#known-issues).

Both were stopped for lack of time before their closing check of the history, and the second before its faults. A flood on 600 nodes was not run to its end.

The second run had the oracle on storage nodes, since its control nodes shared a machine. With them `--apart`, it ran to its end: five rounds committed 0, 20, 26, 23 and 22 a second and node.
Then came dying workers, an oracle failover and a lost machine. No transaction failed, no request was refused a third forward, and none of 385,706 reads was wrong.

Before the fix, the same wake on 600 nodes also had refusals for buckets, nearly all from the two storage nodes that held the oracle's replicas and were swamped. That may explain the 28 above, which can no longer be traced.
