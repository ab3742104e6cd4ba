# Where the time goes

A model made these runs, and wrote each one's question here before it started. All machines were virtual, on shared hosts that take cores away for seconds at a time, and talked through a tunnel that uses their own cores.
Their processors differ by up to two times. There was no TLS, and the data fitted in memory. Times are in ms, and p50/p99 where there are two.

**The limit** is the [floor](../docs/internals/benchmarks.md#the-full-load): a bare program with a commit's messages, bytes and syncs, run on the same machines. We count its best gap between writes for each percentile.
It is a measured program and no proof, so the true limit may be lower. It has no conflicts, and can't move work off a starved machine.

## The full load on 0.7.0

*On the final commit path, does the whole scenario pass beside the floor? How much of a hot row's round is the machines' own, and how much comes with the load?* One machine of 32 cores carries a tenth of the rate, and its packets and wake-ups are cheap.
The simulator has no hand-overs between threads. The scenario itself fixes the size: 600 loops and 2,000 clients, on the same 75 machines as before.

*How many commits does a core carry with three loops, and so how many machines does a million need?* Fifteen loops cost over twice the CPU, so that is a short second run on 20 of those storage machines.

*Which hand-over makes an urgent decision take 25 ms under load, and 6 on the same machines at rest? Do the rests between turns cause it?* On one machine, with the gaps forced on, 99% of the calls were urgent at every step, so no mark is lost.
What remains is the cost of packets and wake-ups, which one machine lacks. It takes 8 + 8 machines, the fewest on which we have seen the gap act, for two minutes with a probe at each thread.

## A million on 0.7.0

*Now that a starved machine no longer rations everybody, is a million a second committed for three minutes, with a closing audit? If not, what is the highest rate, and what stops it?* The last try stopped at 620,000, and no smaller cluster has shown that cause at its full strength.
Twenty storage machines kept 12,500 a second each, which would make 80. But that figure fell by a fifth from 20 machines to 48, and we expect as much again, which makes 125. So it is the last try's shape, which is also the most that we can have: 128 + 117 machines of 8 cores.
We expect the hottest policy to fail, since it needs 21 commits a second.

## The full load

*With [lone rations](lone-rations.md) mended, does the whole scenario pass beside the floor, and where does its time go? Which gap suits 70 connections on a machine?* Smaller clusters have neither so many connections nor so many machines of which one is always slow.

**It carried the load with no wrong answer, and did not pass.** One run, at 95b0935d less that hour's last few commits: 40 storage machines of 8 cores and 15 loops, 30 for workers of 6 cores, and 2,000 clients that woke 301 splits stale.
It committed 149,986 a second for ten minutes, and 194,274 for one more. None of 407 million checks was wrong, and no request needed a third forward. But 1,039 transactions failed, and the longest took 32 s.

The rows for commits and machines are from the 145 s before the first fault. The legs are of one client in 67.

| | half | 90% | 99% | last | the limit: half, 99% |
|---|--:|--:|--:|--:|--:|
| **A commit** | **138** | 255 | **1,221** | 31,588 | **89, 195** |
| Its start | 14 | 37 | 254 | 697 | 7.7, 53 |
| Its three reads | 24 | 59 | 287 | 1,841 | 13, 44 |
| Its five locks | 53 | 101 | 337 | 1,927 | 38, 92 |
| Its decision | 39 | 70 | 275 | 1,395 | 20, 69 |
| Its wait for a permit | 0 | 0 | 60 | 3,782 | |
| **A workers' machine's** mean start | 16 | 27 | | 205 | 8.0 |
| Its reads | 29 | 42 | | 226 | 21 |
| Its locks | 59 | 73 | | 261 | 54 |
| Its decision | 41 | 54 | | 225 | 27 |
| Its p99 in a usual second | 261 | 345 | | 1,233 | |
| **A storage machine's** mean read, from arrival to answer | 4.0 | 5.5 | | 45 | |
| Its lock | 25 | 28 | | 81 | |
| **Seconds until a workers' machine** found the cluster set up | 43 | 43 | | 43 | not counted |
| Had loaded its part of 8 million pages | 47 | 48 | | 48 | about 5, at the floor's highest rate below |
| Had audited its commits | 30 | 33 | | 69 | not counted |

| of the median machine's cores, from `/proc` | storage | its floor | workers | their floor |
|---|--:|--:|--:|--:|
| Computing | 33% | 10% | 29% | 3% |
| Sending and waking, in the kernel | 20% | 23% | 29% | 21% |
| Calling or awaiting the disk | 10% | 7% | 0 | 0 |
| Taken by its host | 3% | 4% | 4% | 3% |
| Idle, waiting for messages | 31% | 51% | 35% | 66% |

The floor's columns are of its turn with no gap, and include the idle store. The 90% machine was within 5 points of the median one in each share, but for what its host took: 10% and 15%.
A commit cost the nodes 920 µs, the agents 143 and the workers 412. Threads also waited for a core, 2.2 at a time on a storage machine and 3.7 on a workers', although cores were idle.

**Commits mostly wait, for gaps between writes and for threads to wake.** A TCP handshake took 3.1 ms under the load. A lock spends 25 ms in its node, of which a sync is 1.4 and a loop's turn 0.6.
We did not time the rest apart: it is the way to a follower and back, with a gap of up to about 10 ms at each end. The gaps can't just go. With none, the floor sent 90,000 segments a second from each machine, and its start took 14 ms and not 7.7.

### Why the last were last

| | cause | evidence |
|---|---|---|
| The slowest 1% | A slower machine, on the workers' side | 77% of their extra time was on one machine whose host took 4 of its 6 cores. Every leg took it about 200 ms. After the wake it was 96%, and its audit was the last. No storage machine had over 3%. |
| The slowest 0.01%, and the failures whose errors we saw | Waiting for others | The hottest score needs 11.4 commits a second, and made 8.9 in the 12 s that we watched. Its queue stood at the timeout of 30 s. |
| The oracle's death | It can't be seen | The next minute had 130/950. |
| The lost machine | A fault beside slow machines | The median workers' machine had a p99 of 735 in the next 25 s, against 222 before. A bucket that has lost a replica needs both others, and six machines were set aside then. One more began to starve at that time, so the run can't tell the two apart. |
| Its repair | More work | It took about 16 s, at up to 360 MB/s in all. Meanwhile a lock took 31 ms on the machines that sent, against 23, and p99 was 345. Moves for growth made that 26. |

Between 3 and 13 storage machines were set aside at a time, in about 165 spells, with 86,000 hand-overs. At half of those verdicts the host was taking under 0.3 cores. Their peers did find them 20 to 200 ms late, and we don't know why.

### The hottest rows

A probe's row under that load committed 12.5 times a second. A round was 18 ms of reads, 38 of locks and 24 from the decision to the next holder. Its urgent requests skip the gaps. Even so a single read took about 10 ms and a single lock 20 to 30, where the handshake took 3.
We first took those 10 ms for the tunnel's. They are more likely the six hand-overs between threads on a read's way, which we did not time.
One holder in thirty is on the starved machine, which by calculation brings the rate to the 9 that the score made.

At a million a second the hottest row needs 21. In the simulator, with a round trip of 3 ms and no gaps (`bin/simulate scale --nodes 20 --rate 50 --round-trip 3 --hot X`, one seed, 12 s), 21 a second kept up, with 0.6 s at most.
At 40 and 76 the queue grew by about half a second in each second. The simulator has no hand-overs between threads, and real machines with that round trip made 12.5. **So the hottest row would not keep up with a million on them.**

### The gap

It was switched by the clock before the wake, in three turns of 6 s each.

| | each turn's p50 |
|---|---|
| As it is: longer with more connections | 171, 136, 139 |
| Always 2 ms | 276, 188, 186 |
| Always 4 ms | 171, 167, 167 |
| The floor with none; 2 ms; 4 ms | 107; 94, 89; 95, 81 |

The design study had proposed one fixed gap, from runs on eight machines. It loses here. The floor may gain from one over 4 ms too, which we did not try.

## 8 + 8 machines

*At 60,000 a second, is a commit within 1.5 times the floor's time, also while one machine is paused? Is it quicker than 0.6.0, and at what rate does it break?* One machine can't say, since its packets and wake-ups are cheap.

**No: about twice, with spells of seconds.** At 9668958a, with machines of 8 cores, three loops and 800 clients. The two releases and the floor took turns of 10 s. No answer was wrong in 102 million checks.

| offered | the floor, with a gap of 2 ms | 9668958a | 0.6.0 |
|---|---|---|---|
| 60,000 | 47/167, 45/162, 34/89, 33/88 | 75/156, 852/2,212, 76/1,032, 73/169 | 205/2,343, 133/1,696, 90/232, 78/146 |
| That, with one machine paused for 40 ms in 100 | 29/65, 30/71, 27/41 | 70/185, 65/705, 72/210 | 4,555/8,913, 92/1,729, 1,860/6,259 |
| 90,000 | | 86/1,802 | committed 54,000 |
| 120,000 | 29/49 | committed 78,000 | 57,000 |
| 150,000 | | 129,000 | 96,000 |
| 240,000; 480,000 | 36/68; committed 315,000 | | |

*Are the spells the permits', and which gap is best?* They were, and [that is mended](lone-rations.md). This second run, on far more starved hosts, also had to give the legs: we had returned the first run's machines before we saw that its report had not been copied.

With six turns of 5 s each and no permits, the gap as it is had a p50 of 112, one of 1 ms 107, one of 2 ms 116, and none 171. Three of the last one's turns followed a backlog. The median start, reads, locks and decision took 16, 18, 44 and 30 ms, and the floor's 4, 7, 18 and 10.
A bug in the lab let it trace only the transactions that first loops answered, and made it print an error for each of the others, in both runs and for both releases.

### After the changes

*Have the shorter waits for syncs, the new link agent and lone rations shortened a lock's time in its node, ended the spells, and brought a commit nearer to the floor?* The same shape, in turn with 9668958a.

**Only the start and the spells are shorter.** At 8240691b9, with six turns of 7 s each, on hosts that took over a core from the mean machine. No answer was wrong in 96 million checks.

| at 60,000 a second | the floor | 8240691b9 | 9668958a |
|---|--:|--:|--:|
| A commit | 60/200 | **96/754** | 101/2,867 |
| Each turn's p99 | 209, 202, 187 | 502, 326, 401, 1,139, 385, 664 | 481, 277, 3,768, 317, 385, 533 |
| The median start, reads, locks and decision | 5, 9, 27, 12 | 9, 16, 37, 25 | 14, 15, 36, 26 |
| A lock in the median node | | 18 | 17 |
| Busy cores of the mean storage machine, and workers' | | 3.8, 3.3 | 3.8, 3.3 |
| With one machine paused | 74/520, 139/455, 103/324 | 118/713, 1,925/11,010, 332/2,376 | 3,047/10,682, 1,360/3,605, 116/342 |
| Offered 90,000 | | 147/457, 154/453 | 247/2,245, 1,491/3,457 |
| Committed of 120,000, and of 150,000 | all of 120,000 | 83,000; 122,000 | 95,000; 80,000 |

So the median is 1.6 times the floor's and p99 3.8 times, where the aim is 1.5. The better p99 at 60,000 rests on one bad turn of the old build; the gain at 90,000 showed in both turns.
Half of the slowest 1%'s extra time is still spent before the start, where transactions wait for permits. In the one such turn that we traced, a starved machine rationed for a real queue until it was set aside, within 2 s.

In the worst turn, two machines were starved beside the paused one. With three of eight set aside, about ten buckets stayed led by a starved one. Its queue was 80 to 270 ms, and its permits took up to 7 s. The floor had 139/455 in the next turn. **That is not mended.**

## One machine

*With cores that no other program uses, does p99 stay within twice its calm value beside a paused node, a slow disk, a crash and a node that is being filled?* Our own machine is too crowded to say, so this is one virtual machine of 32 cores.

**Three targets on p99 were missed, and the machine was not as quiet as the question needs:** its host took up to seven cores. That also misled the search for the peak, so the rates were far under half of the 15,000 that it carried.
One run each of `bin/lab one-bad-node` and `copies`, with seven nodes of three cores and 200 clients. Nothing failed or was wrong.

| | a second | calm p99 | back after, s | p99 from then on | |
|---|--:|--:|--:|--:|---|
| One node is paused for 40 ms in 100 | 2,850 | 14 | 1 | **70** | One slow second, in which the host took six cores |
| Its syncs take 50 ms | 2,850 | 22 | 0 | 18 | |
| It is killed | 2,850 | 9.5 | 1 | 18 | |
| The oracle's leader is killed | 2,850 | 10 | 2 | **48** | One slow second, 9 s later, that we can't explain |
| A new node is filled | 790 | 20 | | **49** | The host took 3 to 5 cores then |
| A lost one is repaired | 790 | 20 | | 31 | |

## 3,000 nodes

They still work with 10,000 clients, in the simulator. With [the earlier options](relay-tree.md#measured) and `--rate 50 --seconds 0.2 --rounds 2`, the second round committed 153,000 a second. Nothing failed, none of 218,039 reads was wrong, and the oracle's leader was 25% busy.
At `--rate 250` two rounds of 0.1 s ran with no failure, and then the simulator's heap of 36 GiB was full, so their reads were not checked. That run used to fit in 25 GiB. We did not look for what has grown.

## What stands in the way

1. **Legs.** A commit has about twelve one-way trips, and the floor itself takes 89 ms for them at full size. Only fewer legs or fewer packets change that.
2. **The workers' CPU.** They use ten times the floor's for computing, so a machine that loses half of its cores falls behind, and one in thirty decides p99.
3. **The hottest row,** whose urgent requests take three times as long as the network needs.
4. **Several slow machines at once** in a small cluster, which leave some buckets no prompt majority.
5. **Copies still show,** by a third of a lock's time during a repair. [Four ways to pace them](copies-for-a-process.md) had gained nothing, and we tried no fifth.
