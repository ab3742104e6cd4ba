# Where the time goes

A model made these runs, and wrote each one's question here before it started. All machines were virtual, on shared hosts that take cores away for seconds at a time, and talked through a tunnel that uses their own cores.
Their processors differ by up to two times. There was no TLS, and the data fitted in memory. Times are in ms, and p50/p99 where there are two.

**The limit** is the [floor](../docs/internals/benchmarks.md#the-full-load): a bare program with a commit's messages, bytes and syncs, run on the same machines. We count its best gap between writes for each percentile.
It is a measured program and no proof, so the true limit may be lower. It has no conflicts, and can't move work off a starved machine.

The first four sections are of 0.7.0's final commit path, and took 606 core-hours. Those from [The full load](#the-full-load) on are older.

## The full load on 0.7.0

*On the final commit path, does the whole scenario pass beside the floor?* One machine of 32 cores carries a tenth of the rate, and its packets and wake-ups are cheap.
The scenario itself fixes the size: 600 loops and 2,000 clients, on 75 machines of the same sizes as before.

**It carried the load with no wrong answer, and again did not pass.** One run, at 09e4e7b6. None of 360 million checks was wrong, and no request needed a third forward. The clients woke 301 splits stale, and 7,641 more buckets split under the load.

| | measured | asked | the run before |
|---|--:|--:|--:|
| Commits a second for ten minutes; then for one | 149,946; 194,517 | 150,000; 195,000 | 149,986; 194,274 |
| p50/p99, faults included | **122/651** | p99 of 344 | 136/1,221 |
| The floor's | 59/172 | | 89/195 |
| p99 from 5 s after the wake, the oracle's death and the lost machine | 598, 586, 733 | 344 | |
| Failed or dropped in the ten minutes; in the one | **135; 1,376** | 0 | 1,039; 1,175 |
| The longest transaction, s | **31** | 3 | 32 |
| µs a commit in nodes, agents and workers | 879, 117, 358 | | 920, 143, 412 |

The hosts differed, so **the two runs don't show a gain.** As a multiple of the floor's, p50 went from 1.5 to 2.1, and p99 from 6.3 to 3.8. The closed loop of 24,000, early in the run, did only 96,110 a second, and we did not find out why.

The rows for commits and machines below are from the 145 s before the first fault.

| | half | 90% | 99% | last | the limit: half, 99% |
|---|--:|--:|--:|--:|--:|
| **A commit** | **117** | 227 | **606** | 10,551 | **59, 172** |
| Its start | 10 | 30 | 129 | 668 | 8.7, 28 |
| Its three reads | 22 | 53 | 164 | 1,020 | 8.9, 43 |
| Its five locks | 46 | 85 | 196 | 1,054 | 20, 86 |
| Its decision | 32 | 61 | 150 | 478 | 13, 52 |
| Its wait for a permit | 0 | 0 | 0 | 575 | |
| **A workers' machine's** own p99 | 301 | 561 | | 1,069 | 238, with a gap of 4 ms |
| **A storage machine's** mean read, from arrival to answer | 3.6 | 5.2 | | 8.9 | |
| Its lock | 20 | 23 | | 29 | |
| **Seconds until a workers' machine** found the cluster set up | 34 | 34 | | 34 | not counted |
| Had loaded its part of 8 million pages | 36 | 37 | | 43 | not counted |
| Had audited its commits | 26 | 28 | | 38 | not counted |

| of the median machine's cores | storage | its floor | workers | their floor |
|---|--:|--:|--:|--:|
| Computing | 27% | 6% | 25% | 3% |
| Sending and waking, in the kernel | 18% | 18% | 24% | 19% |
| Calling or awaiting the disk | 17% | 5% | 0 | 0 |
| Taken by its host | 8% | 10% | 9% | 11% |
| Idle, waiting for messages | 25% | 62% | 38% | 67% |

The floor's columns are of its turns with a gap of 4 ms. Its six turns had 69/249 and 59/1,188 with 2 ms, 67/193 and 53/285 with 4 ms, and 81/195 and 75/124 with 8 ms.
A storage machine's 15 loops synced 6,100 times a second, which is 1.6 times a commit. Their log threads took 0.8 cores, and waited for one 1.4 at a time.

| who was last | cause | evidence |
|---|---|---|
| The slowest 1% | Slower machines, on the workers' side | 90% of their extra time was on three of the thirty, whose hosts took 2 to 3 of their 6 cores. No storage machine had over 3%. The median workers' machine kept the limit; all but the worst one together did not, with 494. |
| Those of over 3 s, as far as we saw, and both failures whose errors were printed | Waiting for others | The hottest score needs 11.4 commits a second, and a row could take 11.7. On one machine its transactions took 9 to 14 s for minutes. They reached the timeout after the machine was lost. |
| After the oracle's death | It can't be seen | The next minute had 130/717, and 88% of the extra time was on four workers' machines. |
| After the lost machine | It can hardly be seen | The next minute had 128/598. |

Between 5 and 12 of the 40 storage machines were set aside at a time, with 91,000 hand-overs.

## Twenty storage machines

*How many commits does a core carry with three loops, and so how many machines does a million need?* Fifteen loops cost over twice the CPU, so this is a short second run on half of those storage machines.

**Half of the machines carried more, and sooner.** Turns of 12 s, with 500 billion scores as at a million, so that no queue at a hot row outlasts its turn. Nothing failed, and none of 95 million checks was wrong. The closed loop of 40,000 did 275,461 a second.

| offered | p50/p99 | the floor's | busy cores of a storage machine, and of a workers' |
|--:|---|---|--:|
| 1,000 | 31/88 | | |
| 150,000 | 75/420, 91/340, 107/606 | 72/557, 51/147, 51/181 | 3.7, 2.5 |
| 200,000 | 123/471 | | |
| 250,000 | 112/449 | | 4.6, 3.1 |

## A hot row's round

The user's description has hot rows, and gives them no rate. That the hottest score is in one transaction of 13,100 follows from our own choice of two billion scores with a skew of 0.6. We left that as it is.

*How much of a round is the machines' own, and how much comes with the load?* The simulator has no hand-overs between threads. So each workers' machine of the lab now keeps one transaction of a crawl's shape in one row's queue. These are means.

| | commits a second | a round | its reads | its locks and commit timestamp | the rest: the function, and handing on | the holder's decision |
|---|--:|--:|--:|--:|--:|--:|
| Twenty machines, at 1,000 a second | 47 | 21 | 4.5 | 13 | 4 | 5.6 |
| At 150,000 | 15.7 | 64 | 19 | 33 | 11 | 25 |
| At 200,000; at 250,000 | 10.7; 12.5 | 93; 80 | 25; 21 | 47; 39 | 21; 21 | 35; 26 |
| The full load | **11.7** | 85 | 22 | 42 | 21 | 27 |
| Its median workers' machine, and its slowest | | | 18; 60 | 38; 74 | | 22; 65 |

**Three quarters of the round come with the load.** A round is eight one-way trips in a row, and waits for the slowest of three reads and of five locks. The next turn is granted before the decision is durable, so the decision overlaps the next round.

*Which hand-over makes an urgent decision take 25 ms under load, and 6 on the same machines at rest? Do the rests between turns cause it?* On one machine, with the gaps forced on, 99% of the calls were urgent at every step.
What remains is the cost of packets and wake-ups, which one machine lacks. It takes 8 + 8 machines, the fewest on which we have seen the gap act, for two minutes with [a probe at each thread](urgent-calls-probes.patch).

**No one of them does.** That was at 50,000 a second, switched every 10 s, four times each. The parts are of the calls that we could match across clocks.

| the median urgent decision | as it is | no rests between turns or syncs | no gap between writes |
|---|--:|--:|--:|
| From the client to its agent, and back | 0.6 | 1.0 | 1.1 |
| From the agent to the node's socket thread, and back | 3.3 | 4.1 | 5.8 |
| From that thread to the loop, and back | 1.1 | 0.7 | 1.8 |
| In the leader's loop | 0.3 | 0.3 | 0.5 |
| To a follower's loop and back | 5.6 | 4.5 | 8.1 |
| In the follower, with its sync | 0.8 | 0.6 | 0.7 |
| **The whole,** and its 90% | **12.5,** 20 | 11.1, 21 | 16.7, 28 |
| A lock's whole, and its 90% | 14.4, 34 | 12.2, 27 | 17.0, 29 |
| The row's commits a second | 17 | 23 | 19 |

Most is on the two ways between machines, which other packets slow: without the gap, urgent calls took a third longer. The mean of the slowest of five locks was 28, twice the median lock.
Without rests the row gained, but we did not time the other transactions then, and [shorter waits lost](full-load.md#half) on larger clusters. So the rests stay.

### What was changed

A follower's answer for earlier entries used up the mark that made its next answer urgent. The one that the holder waited for then took the gap. This is in the simulator, with 12 nodes whose waits were forced to their longest, a round trip of 3 ms, and three seeds:

| | a round beside 4,100 other commits a second |
|---|---|
| As it was | 27.0, 27.0, 27.0 |
| Only the answer for the urgent entry is urgent | 24.5, 24.9, 25.1 |
| **Answers are urgent up to that one** | **24.8, 24.3, 24.5** |
| As it was, and an urgent frame hurries the next sync however late | 26.7, 26.7, 27.5: left out |

The full load ran with the second. The probes then showed that 7% of decisions still took the gap, which we put down to the next holder's read making a later entry urgent. Hence the third. Neither was timed by itself on real machines.

**Wrong guesses.** That the gaps made the round: in the simulator, with gaps and no rests, it was 17.5 ms beside the crowd and 17.0 alone. That handing on was slow: at rest it is under 4 ms.
And that our own machine could time any of this: beside other work, an urgent decision took 34 ms there.

**Not built.** The row's leader could read for the next holder and coordinate its commit. A round would then visit the holder's machine once and not three times, and a starved one would cost a third as much. `HotRowsTest` has that cost as a known issue.

## A million on 0.7.0

*Now that a starved machine no longer rations everybody, is a million a second committed for three minutes, with a closing audit? If not, what is the highest rate, and what stops it?* The last try stopped at 620,000, and no smaller cluster has shown that cause at its full strength.
Twenty storage machines kept 12,500 a second each, which would make 80. But that figure fell by a fifth from 20 machines to 48, and we expect as much again, which makes 125. So it is the last try's shape, which is also the most that we can have: 128 + 117 machines of 8 cores.
We expect the hottest policy to fail, since it needs 21 commits a second.

**No. Its peak was 857,000 for 11 s, and offered a million it collapsed.** One run, at 0305c742, with three loops, 30 million pages and 500 billion scores, and no fault but dying workers.
The audit finished. None of 378 million checks was wrong, and 20,670 unknown outcomes were settled. One request was refused a third forward.

| in this order | committed a second | p50/p99 | lost |
|---|--:|--:|---|
| A closed loop of 240,000, for 11 s | **857,034** | 229/987 | None |
| The floor, offered a million for 8 s, with gaps of 8 and 16 ms | 633,000; 587,000 | 340/7,242; 242/9,175 | The rest were dropped |
| Offered 600,000 for 8 s | 589,693 | 330/3,113 | 16,216 dropped |
| Offered a million: the first 18 s | 744,754 | 844/7,733 | |
| **All 180 s** | **360,928** | 1,196/29,753 | 9.5 million failed, and 104 million dropped |

| from 45 to 85 s | half | 90% | 99% | last |
|---|--:|--:|--:|--:|
| A commit | 1,761 | 10,813 | 29,622 | 78,643 |
| Its wait for a permit | 454 | 2,037 | 4,025 | 12,029 |
| Its reads; its locks | 82; 197 | 5,717; 1,406 | 24,984; 18,876 | 29,992; 29,954 |
| A storage machine's mean lock | 91 | 834 | 2,525 | 2,573 |

The median storage machine spent 34% of its cores computing, 22% in the kernel and 6% on the disk, lost 6% to its host, and idled 28%. For the workers' it was 30%, 21%, 0, 9% and 38%.

**What stops it** is two things.

1. **These machines can't carry a million.** At the peak, hosts took over two cores from a fifth of the machines, and 29 of the 128 were set aside. A handshake took 6.9 ms. The floor, which can't move work off a starved machine, did less than the store.
2. **The overload then [fed itself](bugs/overload-of-a-large-cluster-lasts.md).** Some nodes reached `request-limit`, and refused a billion requests. **That is worse than the last try,** which kept 620,000. It came before [lone rations](lone-rations.md) and on other hosts, and we don't know which made the difference.

We had expected only the hottest policy to fail, and its part can't be seen among so many failures. **It was a mistake to offer the million first:** a lower rate, and then a surge, would have shown what lasts. So the highest lasting rate of this cluster is unknown.
Another run would have taken nearly all of the remaining budget, so the fix that followed has not been run at this size.

## What stands in the way of 0.7.0

1. **Legs.** The floor itself takes 59 ms at the user's size, and the store twice that.
2. **Starved workers' machines** decide p99. The client and agent compute nine times as much as the floor.
3. **One row takes about 12 commits a second** under load, and a million needs 21.
4. **Overload of hundreds of loops** does not keep the peak.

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

## What stood in the way then

1. **Legs.** A commit has about twelve one-way trips, and the floor itself takes 89 ms for them at full size. Only fewer legs or fewer packets change that.
2. **The workers' CPU.** They use ten times the floor's for computing, so a machine that loses half of its cores falls behind, and one in thirty decides p99.
3. **The hottest row,** whose urgent requests take three times as long as the network needs.
4. **Several slow machines at once** in a small cluster, which leave some buckets no prompt majority.
5. **Copies still show,** by a third of a lock's time during a repair. [Four ways to pace them](copies-for-a-process.md) had gained nothing, and we tried no fifth.
