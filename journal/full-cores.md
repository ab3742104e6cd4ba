# Six full cores

**The aim was 28,000 `crawl` commits a second for three minutes, within 50 ms. It was missed.** These tries showed no held rate above that of 0.6.0; [later ones](bursts.md) led to 18,000 against 14,000. This entry has the tries that followed [the short way](new-leader.md), and what is still in the way. [The final figures](costs-0.7.0.md) were taken by a model that did not write the code.

## The problem

The short way had shown no gain over minutes, and nobody knew why. So each second's commits were set beside every thread's `schedstat`. Three nodes had six cores of an otherwise idle machine, and 2,000 clients had 800 commits under way.

| fe75f72c, seconds 60 to 110: 22,900 a second | µs a commit | cores | waiting for a core, cores |
|---|--:|--:|--:|
| Loops, each on a core of its own | 93 | 2.1 | 0.15 |
| Socket threads | 42 | 1.0 | 1.4 |
| The log | 16 | 0.4 | 1.1 |
| Writing the rows, drains, flushes and parities | 62 | 1.4 | |
| Reads, compactions, compilers and collector | 19 | 0.4 | |
| Idle | | 0.6 | |

**The three shared cores were full, and the loops' three were not.** Each socket thread and each log waited a third to a half of the time, behind work that no commit waits for. The idle time was on the loops' cores, in gaps that only compactions might use.

## What was tried

The variants were switched every 2 s in a random order, within one run on that machine. The first second after a switch is left out, so each row is about eight seconds, and differences under a tenth mean little.

| the writers, drains and compilers are | a second | p99 of the median second, ms |
|---|--:|--:|
| On the shared cores, as they were | 21,100 | 66 |
| **On any core, at nice 10** | 25,400 | 56 |
| On any core, in the idle class | 27,400 | 58 |
| The same, with all clients on socket threads | 26,400 | 53 |
| The same, with half of them | 26,500 | 48 |

The first row includes a stalled second. A switched run on a crowded machine gave 20,200, 21,900 (nice 10, shared cores) and 22,500, and another there showed no difference.

[Java threads had been kept out of the idle class](spare-cores.md), since a starved one holds all others at a safepoint. We put the writers there all the same, once a loop had kept a core for 3 s, and reasoned that this core is free at a safepoint.
It is not if another program arrives, and [a tester froze a node that way](bugs/idle-writers-hold-jvm.md). **So they get nice 10,** under the same condition, which gives up about a twentieth of the peak. The compilers stay as they were, since a cold node needs them most.

The figures below are from before that change, with the writers in the idle class.

| other tries | result | kept |
|---|---|---|
| **A merge leaves the idle class only below 7% of a core,** not 25%, while loops have their cores | Overloaded at 25,500 a second, one run each. During the large merge the nodes did 27,000 and 23,500 a second, against 20,700 and 17,500. | yes |
| **A young generation of at least 30% of the heap** | See below | yes, up to 512 MiB |
| Turns of 1 and 1.5 ms, at 15,000 a second on a crowded machine | Loops took 129 and 127 µs against 154, and p50 was 26 and 33 ms against 15 | no |
| No rests there, and syncs 3 ms apart | Loops took 182 µs, and p50 was 14 ms | no |
| The log in the real-time class; on its loop's core | 18,600 and 18,800 a second against 21,900. The first syncs more often, and the second delays the loop. | no |
| Clients that delay their acknowledgements within a machine too. They send 0.8 bare ones for a frame. | 25,800 against 27,100 | no |
| The generator's threads rest 1 ms | The same rate, and 173 µs in the client against 206 | no: it adds to every leg |
| 128 KiB of reads in a turn, not 32 | 17,500 against 18,300, on a crowded machine | no |

## A backlog made itself last

Offered 25,500 a second from a start with a small backlog, the nodes never caught up, though a closed loop had done 27,000 to 30,000. A commit then cost 210 to 250 µs, not 185 to 210, and the collector's part was 20 to 25 and not 2.
Waiting requests outlive a collection. G1 then misses its aim of 15 ms and shrinks the young generation, which makes the pauses more frequent and hardly shorter.

In one overloaded cluster on a crowded machine, one node got a floor for that generation. These are the same 47 s.

| | young generation, MiB | pauses | in all, ms | median | longest |
|---|--:|--:|--:|--:|--:|
| Two nodes as they were | 207; 149 | 64; 86 | 1,147; 1,228 | 13; 11 | 52; 40 |
| **The third** | 523 | 25 | 462 | 13 | 83 |

Its effect on the rate was not timed by itself. Two runs at 23,000 a second lost 270 and 400 s of CPU to the host, and never caught up either.

## What is in the way

The best 20 s of a closed loop did 30,200 a second, with p99 at 45 to 48 ms. Two other runs of that code did 25,200 and 25,800. Six cores allow 214 µs at 28,000 a second, and an open loop needs about a fifth of that to spare.

| µs a commit | those 20 s | the limit | how the limit was counted |
|---|--:|--:|---|
| Loops and socket threads: the kernel | about 50 | 34 | The prototype's, with the same frames |
| The same: Java | about 66 | 31 | The prototype's, which lacks leases, admission, expiry and ticks |
| The log and the rows | 62 | 28 | [Cache misses and pages](beneath-the-loop.md#where-the-time-went) |
| Merges, over minutes | about 20 | 5 | The same |
| Compilers and collector | 7 | 0 | |
| All | 205 | 98 | |

So the servers take about twice the limit, and they are busy, not waiting: under 0.3 of six cores is idle.

The Java part is flat. Of loops and sockets together, the leader's steps are 13%, clients' frames 9, Raft 8, applying 8 and the coordinator 6. No method has 2%, and the hottest lines are first touches of objects that another core wrote.
We listed nine further cuts, such as flat frames from clients and commits that name their lock by its number. Each is worth 0.5 to 4 µs by the profile, and 13 together, so none was built.

A cold process takes about 30 s, and 15 s of CPU in its compilers, to reach its rate. A run that begins at the full rate therefore begins with a backlog.

### The tail is in the way too

In the final timing, of eda3bc46f, the closed loop did 23,600 to 27,800 a second, against 21,500 to 24,300 for 0.6.0. For three minutes, p99 was 408 ms at 22,000 a second, 63 at 20,000 and 56 at 18,000. 0.6.0 held 14,000 in one run of two.

At 18,000 the servers used 4.9 of their six cores, so it was not the peak that failed. The median was 19 ms, and 35 seconds all over the run had a p99 above 50. [Those seconds were traced later](bursts.md).
Every try above was judged in a closed loop or in overload, and that was a mistake: none looked at the tail of an open loop that keeps up.
The suspects are the writers at nice 10 on the loops' cores, [the spaced syncs](batching.md#one-policy), the longer pauses of a larger young generation, and the generator.

## Wrong guesses

- That a watchdog in Java could end a stall of the JVM.
- That the loops were the limit. They were 70% busy.
- That longer turns would pay. Most of the cost is for each key, and not for each turn.
- **That two JVM options had been tried.** `cluster up` does not pass `LHSTORE_JAVA_OPTS` to its nodes, so three runs "with" more inlining or the parallel collector were plain ones. We had already read a gain of 7% into one, and a loss into another. They show only that equal runs differ by a tenth or more.
- That a machine with cores set aside would do for timing. Beside other work each commit cost up to half as much again, and no variant could be told from another.

## Observers

In [three short pairs](costs-0.7.0.md), `index` was a sixth slower than in 0.6.0, with twice the p99. It ran last, on a cluster that five other workloads had just written to.
Side by side on new clusters of 2 GiB on a crowded machine, the two did 1,708 and 1,628 a second, with a p99 of 148 and 145 ms, in one run. So that did not reproduce it. The new code wrote 1.8 times the bytes to its log and its tables there.
We suspected the late merges of level 0, which a listing has to pass. **That was wrong.**

Each version then ran four of those workloads and `index`, with three nodes and the generator on four crowded cores, where loops get no cores of their own. This is the second of two pairs, for each page and all nodes, over 45 s.

| | 0.6.0 | 0.7.0 |
|---|--:|--:|
| Pages a second, and p99 in ms | 787; 498 | 727; 635 |
| Most tables in level 0 | 9 | 7 |
| Listings | 0.05 | 0.05 |
| Reading threads and merges, µs | 288 | 290 |
| Compilers, µs | 640 | 834 |
| Loops, µs | 1,419 | 1,592 |
| Writing the rows, drains and flushes, µs | 577 | 637 |
| The log's thread, µs | 367 | 372 |
| All threads, µs | 3,501 | 3,930 |
| The log's batches, KB | 45 | 55 |
| Written to the log's files, KB | 82 | 143 |
| Flushed, KB | 9.5 | 13.7 |

- **The bytes** have two causes. A batch of 16 to 256 KiB is now [written twice and synced once](log-end.md), which costs no CPU that shows. And each of a page's 64 keys carries a footprint of up to 48 bytes.
- **The largest part of the CPU is compiling.** A change of workload threw away about 320 compiled methods on a node, against 260. The compilers then took most of a core for 20 s, and the earlier timing was of seconds 7 to 13. No method had a tenth of that work.
  In `queue` they were half of the difference, and its worst p99 was in the first seconds in both versions.
- **Warm, the two are close.** Side by side on new clusters, they did 360 and 356 pages a second from second 120 to 170, and the loops' profiles had equal sums. Over the whole run it was 241 and 223.

Twice the p99 was not reproduced. That may take divided cores, where the compilers share three with the sockets and the log.
[A sort by bytes](full-cores-sort.patch) for rows with many keys took a drain's ordering from 475 and 354 ns a record to 418 and 288. That is about 0.3% of a node's CPU, so it was left out.

Less inlining, with `FreqInlineSize=100` and `MaxInlineLevel=9`, cuts the compiling, and nodes now start so. One node of three had it, and the nodes took turns. These are seconds of CPU, summed over three crowded runs, without and with it.

| in this order | compilers | loop | writing and reading the rows |
|---|--:|--:|--:|
| `crawl`, the first 50 s | 65.9; 48.5 | 62.9; 62.5 | 13.2; 13.5 |
| `crawl`, 45 s more | 12.8; 8.3 | 49.5; 48.7 | 12.3; 11.9 |
| `queue`, 16 s | 13.9; 9.2 | 14.8; 13.9 | 7.8; 7.3 |
| `index`, 30 s | 15.6; 9.9 | 27.3; 29.0 | 13.4; 14.3 |

These runs can't show a cost of 2% to a warm node, which [an earlier one suggested](cold-and-silent.md). Keeping only ten methods of the storage from being inlined saved nothing.
