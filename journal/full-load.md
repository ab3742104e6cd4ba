# Towards the full load

`bin/lab full-load` is the whole scenario as one command. Each run's question was written here before it started.

## How the machines keep in step

Every machine runs the same command, and finds its part from its place in the list of hosts. The start time and the results are rows in the cluster under test. We chose that over a
remote shell, which not every test bed has, and over fixed start times, which waste minutes of every machine since the loading takes an unknown time. The price: a cluster that
stops for good also stops the reporting, and only the logs remain.

## One machine of 32 cores

*Does a commit cost the servers under 700 µs at the user's rate for each loop?* If not, many machines would only show the same at a higher price.

Eight processes, 2,000 clients, two link agents, 11,250 a second, one run each, at a615d682, which has no gap between writes. The closed loop had 4,000 at once.

| | closed loop, a second | at 11,250 a second |
|---|--:|---|
| 6 loops each, no links | 10,946 | Fell behind at the wake: 5,000 to 6,000 a second, with drops and failures |
| 6 loops each | 12,617 | Barely kept up for 20 s, with p99 over 300 ms. Drops after the faults. |
| 1 loop each | 28,197 | Nothing failed; p99 55 ms before the faults. A commit cost the nodes 774 µs, the agents 416 and the workers 714. |

No. With six loops the machine was full at a rate that eight loops carry easily.

In both overloaded runs, and in a small one on a crowded machine, buckets then stopped for good. The oracle's leader had been restarted 8 to 13 s before another machine was lost, and
by the error in the small run had not yet proven its disk. That is two faults at once, which these short timetables make and the ten-minute one does not.

## 24 machines

*Do 2,000 clients through links commit 120,000 a second on 24 machines of 4 cores, where they did 26,000 without?* One machine can't say: its packets are cheap, so the gap between writes
never acts there, and it has a third of the cores. The same machines then say what several loops in a process cost once writes are spaced, which decides the shape of the larger runs.

Yes. At 518e229a, with the oracle on the storage nodes, 4 million pages and 2 billion scores. Twelve machines of 8 cores each ran one agent, and 167 clients in one JVM. The machines were
virtual and unequal, and talked through a tunnel that uses their cores. One run each, in this order. The closed loop had 24,576 at once, for 20 s after 40 s of warm-up.

| | closed loop, a second | at 100,000: p50, p99, ms | round trip, ms | µs a commit in nodes, agents, workers | on all hosts |
|---|--:|--:|--:|--:|--:|
| One loop, with both faults, 100 s | **138,077** | 125, 619 | 2.5 | 352, 128, 286 | 968 |
| Two loops, no fault, 50 s | **149,917** | 132, 459 | 4.2 | 478, 116, 293 | 1,094 |
| One loop, a gap of 2 ms and not 8, no fault, 50 s | 134,218 | 144, 465 | 4.4 | 405, 116, 271 | 1,098 |

Nothing failed or was dropped, none of 171 million checks was wrong, and no request needed a third forward, not even in the faults. In the first run 259 buckets split under the load, 29 of them under 300 locks.

**None passed on latency.** In the first run the limit was 125 ms. p99 stayed at 235 to 450 ms for half a minute after the wake, and then at 143 to 250. The oracle's death showed for one second, with a longest transaction of
1.0 s. The lost machine showed for eight, with 3.4 s. No surge kept up with 130,000 either, though those of the last two runs lasted only 3 s, of which the first answers take a twentieth.

Our guess was that the gap makes the latency, since a commit has about sixteen legs. A quarter of the gap made it no shorter, and cost more CPU. Three nodes were set aside as slow in the first run, and one loop that we
looked at was 77% busy, so queues on the weakest machines are the next suspect. Each closed loop also had a longest transaction of 6 to 15 s.

## A quarter

*With the gap, the relays and heirs on few machines, do 10 processes of 15 loops carry 37,500 a second from 500 clients, at under 700 µs a commit and within the limit on p99? And how does that compare with
fewer loops on the same machines?* One machine was full at a third of that rate, and its gap never acts.

They carry it, but at neither that cost nor that latency. At d11916d9, with ten storage machines of 8 cores, ten workers' machines of 6 and three control machines of 2. Two million pages, 100 s with both faults, one run each.

| loops in a process | closed loop of 8,000, a second | at 37,500: p50, p99, ms | p99 from 5 s after the wake, the oracle's death, the lost machine | µs a commit in nodes, agents, workers | log syncs a commit |
|--:|--:|--:|--:|--:|--:|
| 15 | 64,505 | 90, 473 | 313, 157, 309 | 1,201, 115, 381 | 2.1 |
| 3 | 75,899 | 79, 230 | 185, 193, 194 | 684, 122, 366 | 0.4 |

The limit was 112 ms. Nothing failed, was dropped or was wrong. Fifteen loops kept up with the surge, and three missed it by 0.3%. The run with fifteen showed three things to mend:

- Its log threads took a quarter of a process's CPU.
- Three of the ten machines were set aside as slow after the wake, and the others then led up to twice their share.
- The nodes refused 89 requests a third forward, with no fault given. The clients counted none of them.

## A quarter again

*Have the fixes for those three worked, and is p99 within its limit with a shorter gap?* With cores to spare, p50 was still 35 round trips, so here the gap may be the cause after all.

The fixes helped, and p99 is still over its limit. At 47608bbb, on other machines of the same sizes, with 15 loops, one run each:

| gap | closed loop, a second | at 37,500: p50, p99, ms | p99 from 5 s after the wake, the oracle's death, the lost machine (limit) | µs a commit in nodes; on all hosts | log syncs a commit |
|---|--:|--:|--:|--:|--:|
| 4 round trips, the default | 80,450 | 87, 516 | 160, 897, 206 (78) | 930; 1,570 | 0.8 |
| 1 round trip | 87,447 | 67, 492 | 623, 201, 183 (103) | 779; 1,685 | 0.6 |

Nothing failed or was dropped, both kept up with the surge, and no request was refused a third forward. We did not look at which machines were set aside.

**The first run's closing audit is void.** It reported 5,055 wrong checks, and the ten that it printed were rows that were newer than their last acknowledged commit. We had started the next run on each machine as soon as its
own part ended. The logs show nine of them beginning a closed loop against the old cluster some seconds before its audit read the rows. A workers' machine now refuses such a cluster. The second
run was started after all had stopped, on the same build, and none of its 34 million checks was wrong.

## Where the time goes

*What makes the spells, and which of a commit's legs take the time?* One machine has neither the spells nor a gap. This is the quarter with a dedicated relay. Each process records its calls' times by the second, and each machine
its threads, stolen time and packets. All switch their gap together every 10 s, so that one run compares the gaps on the same machines.

The spells were [a bug](bugs/new-bucket-is-excused.md), which this run narrowed to the bulk workers. Between them, at 8db31372, the median call took 13 ms for the start, 28 for a prewrite and 28 for the decision. A sync was only 0.7 to 1.7 ms of that.
The storage machines were half busy, and yet their loops waited for a core about as long as they ran. Hosts took a tenth of a machine's time on average, and 20 to 40% of the worst one's. That machine's prewrites took twice as long as the others', and so made the p99.

The instrument is [a patch](full-load-probes.patch). Below, "a usual second" is the median over seconds and workers' machines.

## A rehearsal at full size

*Does a cluster of 600 loops found itself, split and carry 150,000 a second at all, and which gap suits it?* A quarter has a quarter of the connections on each machine, and so says little of the packets.
It is four minutes long, with both faults, and switches between the gaps as above.

It founded itself in 17 s, split 301 times in 8 s, and a closed loop of 24,000 did 167,737 a second. It then carried 150,000 for 20 s and **collapsed**, with no fault given, so we stopped it. That was at d8358782, and showed:

- The spells' cause, in the first profile of one.
- That a node which is behind [falls further behind](bugs/waiting-calls-fill-the-loop.md).
- That a machine which lost half its time to its host kept leaders for 16 s, while its prewrites took 300 to 700 ms. Each of its 15 loops was judged by itself.

It said nothing of the gaps. We had not connected the switch, and noticed only because all four variants sent the same number of packets.

## Half

*Are the spells gone, and do shorter gaps on busy links, or shorter waits for syncs and turns, lower the latency?* Half is the least at which a machine has too many connections to write to all of them often.

The spells were gone. At 9d91efde with the fixes, 20 + 20 machines, 75,000 a second, switched every 5 s for 110 s:

| | a usual second's p50, p99, ms | closed loop, thousands a second | a storage machine's writes to sockets a second | its loops' wait for a core, in cores |
|---|--:|--:|--:|--:|
| A gap of four round trips | 125, 282 | 58 to 87 | 5,034 | 1.8 |
| **[Shorter on busy links](gap.md#busy-links)** | 117, 247 | 83 to 89 | 6,405 | 1.9 |
| Half of that | 132, 341 | 69 to 79 | 11,401 | 2.3 |
| And 3 ms between syncs, not 6 | 132, 298 | 78 to 82 | 10,810 | 2.7 |
| And 0.5 ms between turns, not 1.5 | 164, 396 | 60 to 74 | 9,153 | 4.1 |

**Our guess was that machines which are half idle can afford shorter waits. It was wrong.** We take it that waking an idle virtual core is what costs, since it must wait for the host.

## Fewer wake-ups

*Shorter waits made it slower. Do loops that share threads, and longer waits, make it faster?* A wake-up is far dearer on those machines than on ours. A quarter is enough, since this concerns what happens within a machine.

Yes. At 9ba3be52, where 15 loops share threads, a commit cost the nodes 721 µs, and their loops waited for a core a fifth as long as they ran.

| | a usual second's p50, p99, ms | cores for the logs; for writing rows |
|---|--:|--:|
| As it was | 85, 138 | 0.57; 0.21 |
| Rows written every 50 ms | 86, 133 | 0.58; 0.16 |
| That, with [bars](cadence.md) of 2.5 ms | 91, 150 | 0.74; 0.16 |
| With bars of 8 ms | 84, 131 | 0.51; 0.16 |
| With proposals that wait for no bar | 80, 138 | 0.59; 0.16 |

Over the whole run p99 was 250 ms, against a limit of 131. It was about 120 until value files began to be cleaned, and 160 afterwards, with four seconds of up to 860.

## The whole

*With those fixes, does the whole scenario pass?* Ten minutes at 150,000 a second with both faults, and two at 195,000.

**No.** That was at 9f8f2fcd's code less two changes that landed meanwhile (the final [bars](cadence.md), and faster copies). Nothing was wrong in 362 million checks, though one machine's closing audit did not finish, since outcomes from a stall were too old to settle.
It held the rate for 459 s, through 5,000 splits and the oracle's death, which can't be seen in the figures. Then:

- **The disks were "full" with 15 GiB free.** The machines have 32 GiB, on a file system that claims 252. So each of the 15 loops kept a reserve of 1 GiB, and not of 136 MiB. Three stalls of 20 to 40 s followed, with 9.9 million
  transactions dropped or failed, and no node had room to repair the lost machine.
- **The hottest score fell behind,** long before that. It needs 11.4 commits a second, and a round took about 90 ms. Its queue grew to 30 s in four minutes, and then a transaction failed about every second.
  We first meant to grant the next turn before the commit is replicated, and found that it is so already. A holder waits for the slowest of five prewrites, so its entries now go to both followers at once.
- **p99 was 261 ms in a usual second, against a limit of 188.** Four to ten storage machines were set aside at any time. One workers' machine lost half of its time to its host throughout, and its own *median* was 390 ms. That is 2.5% of all transactions.

A commit cost the nodes 835 µs, the agents 138 and the workers 428.

## The whole again

*With the reserve that a disk of 32 GiB would get, and the shorter round, does anything still fail?* It is also the first run at size with the new rations and the faster copies.

**Nothing failed. It carried the load, and missed the limit on p99 by far.** That was at 313027b6 with the shorter round, on other machines, with `--set disk-reserve-bytes=136MiB`.

| | measured | asked |
|---|--:|--:|
| Commits a second for ten minutes; then for two | 149,993; 194,657 | 150,000; 195,000 |
| Failed, dropped or wrong, in 416 million checks and a closing audit | 0 | 0 |
| Splits slept through; under the load; under 300 locks | 302; 8,185; 34 | |
| Third forwards refused before any fault | **15** | 0 |
| p50, ms | 119 | |
| p99 from 5 s after the wake, the oracle's death and the lost machine, ms | **301, 293, 705** | 115 |
| The longest transaction after each, and in the surge, s | 1.3, 2.1, 12.5, 25.2 | |
| µs a commit in nodes, agents, workers; on all hosts | 740, 137, 401; 1,783 | |

- All 15 refusals had come by 10 s after the wake. The ten whose time we caught were in the first seconds of loading the pages.
- A usual second had a p50 of 110 ms and a p99 of 184. The round trip was 2.3 ms, so **the median alone is 48 round trips**.
- These hosts were quieter than the last, so the run does not say how much the shorter round gained. The hottest score's queue stayed under 1.2 s before the lost machine. **In the surge it grew steadily, to 25 s.** Some 40 s more would have failed transactions.
- The lost machine's 1,200 replicas were rebuilt within about 45 s of its loss. Meanwhile p99 was about 1.2 s. One machine that had just been set aside answered in 400 to 600 ms, and the buckets that it shared with the lost one needed it.
  The copies also took p50 to 335 ms, at only 20 to 25 MB/s a machine, since [their least pace](copy-pace.md) was counted for each loop.

## Fewer machines

*How few machines carry the load with only as many loops as threads, and does the peak grow in step with them?* The sizing guide needs the first, and a run at a million a second the second. It takes two sizes: 8 and 20 storage machines.

It grows in step, and half of the machines carry the load at under half of the cost. The same build, three loops on 8 cores, no fault but dying workers, one run each:

| storage and workers' machines; clients | closed loop for 20 s, a second | steady rate for 40 s: p50, p99, ms | µs a commit in nodes, agents, workers; on all hosts | third forwards refused |
|---|--:|--:|--:|--:|
| 8, 12; 800 | 102,077 | 60,000: 82, 291 | 346, 137, 342; 1,074 | 93 |
| 20, 30; 2,000 | **249,395** | 150,000: 131, 414 | 334, 143, 366; 1,112 | 209 |

The closed loops had 2,000 at once for each storage machine, which kept those 57% busy. Nothing failed or was wrong, both kept up with 1.3 times the rate for 15 s, and neither kept the limit on p99.
The larger closed loop is no lasting rate: its longest transaction took 28 s, which we put down to the hottest score. The refusals came in a few bursts. In the smaller run, machines were being set aside every 5 s then.

## Half a million

*Does the rate still grow in step once each machine has over fifty connections, which gap suits so many, and where does a hot row's round go?* At a million, a gap of four round trips would
make 3 million packets a second, and the hottest policy needs 21 commits a second. Half of that size is the least at which the packets are a third of the work.

Not quite in step. At f68c12af with probes, on 48 storage machines of three loops and 70 for workers, all of 8 cores, with 12 million pages and 200 billion scores, a closed loop of 130,000 did **482,999 a second**.
That is 10,100 for each storage machine, where 20 did 12,500. Offered 500,000, it committed about 450,000 and dropped the rest. We stopped it in its closing audit, so it is not a checked figure. No third forward was refused.

- Seven of the 48 were set aside on average, and the others led their buckets.
- [Longer gaps](gap.md#many-links) saved a few per cent of the CPU. One relay for each agent took a third off a timestamp's time.
- The hottest policy's round took 72 ms. Its urgent calls' means were 16 ms for a read, 29 for a prewrite and 11 for a timestamp. Of a read, 3 ms were spent at the leader's loop, and the rest on the way, among busy threads.
  A round waits for the slowest of three reads and of six prewrites. We found no one wait to remove.

## Who holds the rate down

*The storage machines were only 55% busy while transactions waited for permits. Does a longer queue raise the peak?* On one machine the cores fill before the queues do. Ten storage machines are enough, since eight stopped at the same share.

No, so **the permits were the wrong suspect.** With 15 workers' machines and 36,000 at once, the default did about 162,000 a second in the second minute, and `queue-millis=75` did 167,000, one run each. The busiest loops set the pace, and pauses
for garbage collection took up to a tenth of a second on some machine in nearly every second. These hosts were quieter, and gave 16,000 for each storage machine. The run also found [the cause of the third forwards](bugs/cleared-node-passes-buckets-on.md).

## A million

*Do 130 storage machines carry a million a second for three minutes, with every answer checked?* The peaks at 8, 10, 20 and 48 machines were 10,000 to 16,000 for each, and this needs 7,700.
We expect the hottest policy to fall behind, since it needs about 21 commits a second and took 14.

**No: about 620,000 a second.** That was one run at 2264f4c9, on 128 storage machines of three loops and 117 for workers, all of 8 cores, with three control nodes and eight relays. Each workers' machine had an agent and 18 clients.
There were 30 million pages and 500 billion scores, and no fault but dying workers.

| | |
|---|--:|
| Closed loop of 240,000, a second | 514,160 |
| Offered a million for 180 s: every tenth second's commits | 542,000 to 748,000; mean 617,000 |
| Failed; the rest of the million was dropped | about 3,700 |
| Third forwards refused | 0 |
| Busy cores of a storage machine, and of a workers' | 3.6; 3.4 |
| Cores that their hosts took from them | 1.0; 1.1 |

**It is not a checked figure.** Our time limit ended the run 110 s into its closing audit, so there is no verdict, and no cost for a commit. We did not look at which transactions failed.

The limit that we had expected did not decide the rate. Fifteen storage machines lost over two cores to their hosts, and 18% were set aside on average. In all, 26 gave permits only after waits of half a second or more, and a transaction
needs about six machines, so most needed one of those. The three that we looked at had queues of only 3 to 5 ms, and a socket thread that was 75% busy and waited for a core the rest of the time. The oracle's and the relays' loops were under a third busy.
So we suspect that one thread, and a ration's aim of 3 ms, which [cost little on ten quiet machines](#who-holds-the-rate-down). Neither was tested at this size. **It was a mistake to plan from the mean machine:** the rate for each had already fallen at 48.

## What is left

- The whole scenario has not been run since [the third forwards' cause](bugs/cleared-node-passes-buckets-on.md) was fixed. An election, as on a cold machine, can still cause one.
- **A pass needs a median of about 30 round trips.** A commit has seven on the network. Our estimate of the rest is 45 ms of gaps and bars, and as much of waking threads and of waiting for the slowest of five.
  Shorter gaps lost on busy hosts and won on quiet ones, so the gap would have to follow the measured round trip.
- **One starved workers' machine in forty decides p99,** and the cluster can do nothing for it. Each whole run had one, whose own p99 was over 400 ms.
- The hottest score bounds the crawl at about 170,000 a second with 2 billion scores. The hottest policy would bound it at about 650,000.
- 600 loops on one machine were not run.

## Reading the report

`bin/lab full-load` and `beside-floor` print where the time went: each step of a commit, each kind of machine's cores and threads, and the machines for which the slowest 1% waited.
A coordinated commit's start counts as its read, and its decision as its lock. Figures for cores are the whole host's, so they need separate machines.
