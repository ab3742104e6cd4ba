# Bursts

## The problem

At 18,000 `crawl` commits a second the servers used 4.9 of six cores, and [p99 was still 56 ms](full-cores.md#the-tail-is-in-the-way-too). Every earlier try had been judged in a closed loop, which hides a tail.

## The method

[A script, with its probes,](bursts-probes.patch) ran three nodes of 4 GiB on six cores of an otherwise idle machine, with 2,000 clients and 200,000 pages. The generator counted latencies in bins of 20 ms. Every 50 ms the script read each thread's `schedstat`, the host's share and the disk's counters, and the nodes logged their pauses.
Each bin then got the first of these causes that had been at work in the 150 ms before it. Variants were switched every few seconds in a random order, within a run. From the second round on, the rate rose over the first 40 to 45 s.

## What the slow commits met

One run at 21,000 a second for 130 s, with a p99 of 60 ms. It has all four variants of the next table, so it understates the drains. Five other runs look alike.

| | share of the time | p50, ms | p99 |
|---|--:|--:|--:|
| The disk discarded over 120 MB/s | 2% | 19 | 47 |
| **A drain of the stage into RocksDB** | 32% | 21 | 75 |
| A collector's pause | 10% | 21 | 76 |
| The compilers | 4% | 24 | 83 |
| Clean-up | 4% | 20 | 55 |
| A flush | 18% | 19 | 35 |
| A merge | 4% | 17 | 32 |
| None of those | 23% | 17 | 29 |

**The tail is background work that comes in bursts.** Drains take 0.07 of a core on a node, but they take it as a whole core for 0.4 s. The three shared cores are then full, and the socket threads and the logs each wait for one a third of the time. Flushes and merges, which are in the idle class, do little harm.

The longest spell of most runs came two minutes after the load began. Clean-up starts then, and its code is compiled at the same moment.

## Options

Six runs at 21,000 a second. Each figure is the p99, in ms, of about 28 s of one run. The second, fourth and sixth run had the two changes of the next section.

| drains, parities and clean-up | | | | | | |
|---|--:|--:|--:|--:|--:|--:|
| As they were: the first two on any core at nice 10 | 70 | 38 | 87 | 79 | 63 | 41 |
| The first two only on their own loop's core, at nice 10 | over 127 | 47 | 48 | over 127 | 42 | 37 |
| All three so | 66 | 42 | 46 | 51 | 44 | 40 |
| **All three so, at nice 19** | 35 | 32 | 50 | 58 | 30 | 33 |

A loop leaves 29% of its core unused, in gaps of under a millisecond. A thread that gets only those is paced by them, with no timer and no change to the storage. The last row was better than the first in all six runs, and its median was 1 to 3 ms shorter.
We think that nice 10 loses because the kernel gives such a thread its tenth in whole ticks of 4 ms, which the loop then waits for.

**The code takes nice 15, which was not timed by itself.** A Java thread that waits for a core [holds all others at a safepoint](bugs/idle-writers-hold-jvm.md). Beside other programs that was up to 60 ms at nice 10. By the kernel's weights it is 180 at 15, and 440 at 19, which is too near an election.

Three conditions keep it from doing harm. They were reasoned, not timed.

- It applies only while loops hold half of all cores. With more to spare, a burst hurts nobody.
- Work that is steady, such as an import or a repair, leaves the gaps within about 8 s (`Steadiness`).
- So do threads that get under 7% of a core there (`Starvation`).

| other tries | result | kept |
|---|---|---|
| Drains of 40,000 records, under a tenth of the stage | At 19,000 a second, p99 during drains was 29 and 30 ms against 69 and 57. But those runs spent 0.27 and 0.36 cores on merges, against 0.05. Each drain also syncs the value files and saves their list, and feeds read recent changes from the stages. | no |
| Everything but loops, sockets and logs in the idle class | p99 81 against 98, and 28 against 34 | no: it can freeze the JVM |
| Generational Shenandoah, with one concurrent thread | Its pauses were 1 to 3 ms, but that thread waited for a core five times as long as it ran. p99 was 4.5 s, 10 s and 84 ms, against 75 ms, 6.5 s and 5.7 s for G1. Those runs began at the full rate, and four of them show mostly the cold start. | no |
| G1 with two threads, or one | Median pauses of 7 and 10 ms against 6, and 9 and 12 against 8 | no |
| Loops' rests of 0.4 ms, not 1 | The calm median fell from 16 and 15 ms to 13, for 5% more of the loops' CPU. p99 was 42 against 58, and 70 against 37. | no |
| Socket threads' rests of 0.4 ms; syncs 1.5 ms apart; no rests in the clients; the writer only on shared cores | Nothing that two runs agreed on | no |
| All nodes in one autogroup, so that their nice levels rank against each other | p99 35, 93 and 46 ms against 160, 52 and 37 | no |

## The bulk threads left the gaps again

Clean-up runs on the threads that also do scans, backups and observers' searches. We had put those into the gaps for clean-up's sake, timed only `crawl`, and forgot that callers wait for the rest.
[The release's timing](costs-0.7.0.md#the-releases-other-workloads) then had `index` at 0.55 of 0.6.0's rate, with a trough of eight or nine seconds in each run, which is how long `Steadiness` takes. So only drains and parities get the gaps now.

| in turn, after 16 s of `crawl --begin` | `index`, pages a second | p99, ms | seconds below 1,400 |
|---|---|---|---|
| With the bulk threads in the gaps | 1,278; 1,661; 1,994 | 255; 181; 187 | 10; 10; 8 |
| **Without** | 1,770; 2,261 | 195; 163 | 8; 6 |

Both pairs gained, but the ranges overlap, and the rates rose from run to run. **The trough stayed, so we were wrong about its cause.** The compilers and the drains in the gaps are the next suspects. 0.6.0 did not run beside these.

In place of a third run, the code without held 18,000 `crawl` commits a second for three minutes, [timed as for the release](costs-0.7.0.md#the-release). Its p50 was 16.0 ms and its p99 38.4, at 264 µs a commit. Its closed loop did 22,731.

## Two smaller causes

- **G1's remark pause** looked for classes and compiled code to unload, which took 14 to 37 ms about once a minute on each node. Without that it takes 1 to 8. The price is that replaced machine code stays until a full collection. We did not run a node for days to see how much that is.
- **Deleted tables.** After a merge each node deleted 128 MB a second, and the log's syncs waited for the discards. A store now deletes a sixty-fourth of its tables' size in a second, from 32 MB up to the old pace. Such spells fell from 2 or 3% of the time to under 1%.

With both, whole runs had a p99 of 48, 73 and 38 ms, against 73, 60 and 45. So neither shows in a whole run by itself. [The release's figures](costs-0.7.0.md) have all changes together.

## What a tester tried

A model that did not write the code ran one node of 2 GiB with one replica, on two cores of a crowded machine, at a raised priority. One replica shows nothing about elections.

| trial | result |
|---|---|
| The load ends, or the loop gives up its core | Levels and cores came back within about a second. No other thread inherited a low level. |
| The cores stop being tight while the loop keeps its own | **[Drains stayed at nice 15 for good](bugs/drains-keep-the-level-of-bursts.md).** Fixed. |
| The collector's log | **Without class unloading, G1 answers the metaspace's threshold with a full collection.** Each start had two, of 30 to 128 ms, and more classes would have brought the next one under load. The threshold is now 128 MB, of which a node used 55, and starts have none. No test checks that. |
| Four busy shell loops arrive during a confined drain, nine times | The drain had its level back after 0.3 to 0.6 s. The longest safepoint took 59 ms. |
| An import of 4 million small keys, in 27 s | Its drains were in the gaps for 20 s, and no write stalled. |
| `crawl` in a closed loop | Writes stalled for 142 ms in all, in five minutes of one run. Beside a backup or after a restart, the work counted as steady for a minute and more. |
| A backup beside `crawl` at 9,000 a second | **It stayed in the gaps.** Bulk work is held to a fifth of the time, which `Steadiness` does not take for steady. |
| The same at 12,000, with its threads let out by hand every other 8 s | 2.8, 1.9 and 0.04 MiB a second in the gaps, against 4.1, 1.7 and 0.6. The load was seconds behind and shared its cores with a build, so this is only a hint. |
| Five workloads in turn | The code cache held 40.1 MB after one round and 41.7 after two, of 242. |
| `bin/train` | A node starts from its cache with `-XX:AOTMode=on`, which refuses one that does not fit. |
| `FullDiskTest` on 400 MB | All eight pass. |

`BurstsTest` fails without the placement, and without the first fix. Not tried: three nodes, filling a new node, and a restart within the process.

## What is left

- The compilers, when a node first takes a rare path, and for its first half minute. With a closed loop of 25 s and then 25 s at 18,000 a second or more as its only warm-up, a cluster stayed behind for another 12 to 47 s, in four runs of six.
- Young collections: 8 ms at the median and 12 at the 90th percentile, every 2 s on each of three nodes.
- [The CPU itself](full-cores.md#what-is-in-the-way). At 21,000 a second the servers use 4.8 cores, so 28,000 would need all six and more.

## Wrong guesses

- That the collector made the tail. Half of the slow commits were nowhere near a pause.
- That the spaced syncs or the writers on the loops' cores did. Switching either off changed nothing that we could see.
- That nice 10 keeps a thread out of the way. Drains hardly ever waited for a core at that level.

One transaction, of about 20 million in these runs, ended with an `ArrayIndexOutOfBoundsException` in the generator's process, and the script cut off the rest of the message. Six more runs that would have printed its stack had none.
The probes or the generator's histogram may have thrown it, but 110,000 intervals of that histogram alone did not. So the client is not ruled out.
