# The workers' side of a direct commit

**The aims were half the CPU for a commit in client and agent, and starts and reads within 1.5 times their floor. Both were missed.** Most of that CPU is the kernel's, for wake-ups and packets that remain.

## The problem

On 8 + 8 separate machines at 60,000 commits a second, a median start took 16 ms and a read 18, where a bare program took 4 and 7. Only 4.5 and 2.5 ms of that were inside a node.
A workers' machine used 3.2 cores for its 7,500 commits a second, and the bare program about 1.1. Its threads waited for a core as long as they ran, though cores were idle: waking an idle virtual core is slow.

## The floor

A commit has four rounds: the start, the reads, the prewrites and the decision. These are counts for one `crawl` commit of a lone store, before [24 stand-in nodes](StandInNodes.java) that answer after 0.5 to 1 ms.

| | before | now | floor with an agent |
|---|--:|--:|--:|
| The worker's writes to its agent | 3.9 | 3.8 | 4 |
| Its reads | 6.6, of 12 answers | 3.9 | 4 |
| Switches to its network thread | 8.3 | 6.0 | 0, if the caller read the socket |
| Wake-ups of the caller | 2 | 2 | 4, likewise |
| The agent's writes | 18.0 | 14.1 | 4, and one for each request that shares no packet |
| Its threads that a frame passes, before 600 nodes | mostly 2 | 1 | 1 |

In profiles, wake-ups and system calls are 55 to 60% of a client with thin stores, and 60 to 70% of the agent. The engine is about 30% of the client, with no method over 2%.
A commit allocates 56 KB there: about 22 for frames and their builders, and 18 for copies of values. The agent allocates 9 KB. It parses only requests for timestamps and writes once for a turn, as it did before.

## What was built

| change | its own gain |
|---|---|
| **A worker is woken once for each round.** It names the requests whose answers it needs together, and the agent keeps those until the last has come (`AnswerSets`). A refusal, any other answer, or 20 ms ends the wait. | The reads and switches above. With both builds running at once, that was only 3% of the client's CPU and of the agent's. |
| **The agent has one thread until that is busy,** by the rule of a store's lanes. It had one for each 64 connections. It also takes no rests, and writes plain sockets without Netty's queue. | With the first change, for 100 stores at 1,500 a second: the agent's switches fell from 4.8 to 2.6 a commit, its CPU from 361 to 294 µs, and p50 from 8.1 to 6.6 ms. One run of both at once, on crowded cores. |
| **Agents' requests get previews.** A node gave 2,000 a second, however many starts each stood for. | Simulated, with eight agents: 95% got one, and not 52%. That was only 1.4% more commits, probably since a preview waits for the same [gap](gap.md) as its confirmation. |
| A sweep looks only at the nodes that owe an answer. | It was 9% of a profile before 600 stand-in nodes that were late, and 1.5 to 2% before 24. |
| Lingering commits of secondaries that are due within 100 ms leave together. | At most 10 wake-ups a second. Not timed. |
| [`begin()` waits for a permit before its snapshot.](bugs/begin-waits-with-its-snapshot.md) The new workload `mixed` found that. | Simulated, in a flood: 793 commits a second, and not 432 |
| The generator runs with ZGC. | With G1, 2,000 stores paused for up to 34 ms on crowded cores. Its p99 and CPU were not compared. |

## Measured together

One run of the full load on separate machines had the first two changes, with 67 stores and 5,000 commits a second on each workers' machine of six cores. Nothing older ran beside it.

| | lhstore | the bare program |
|---|--:|--:|
| A start's median, ms; of that in relay and oracle | 14; 8 | 7.7 |
| A read's; in the node | 24; 4 | 13 |
| The agent's CPU a commit, µs; with 0.5.0, on other machines | 143; 137 | |
| The stores' network threads | 294 | |

So both legs took 1.8 times their floor, and **the agent's CPU did not fall there.** It was busy enough for more than one thread, and a twentieth of its time went into their lock. The sweeps were still 8% of the stores' profile.

[A script](workers-side.sh) times old and new workers and generators on one quiet machine of 32 cores. It has had only a small trial, so there are no quiet figures yet.

## What lost, or was not built

| option | verdict |
|---|---|
| The agent tells sets apart by their routes, and reads no ids | Not built. With two transactions at one node, one's answer would be taken for the other's. |
| The agent keeps its rests | 15% less CPU for it, and 1 ms more at p50, in one pair of runs that the machine's other load may explain. A commit passes it eight times, so latency won. |
| Its threads follow their CPU time, and not their busy time | Not built. On a machine that its workers fill, one thread could never get enough to be given a second. |
| The caller runs the engine's step itself | Not built. It would save two of a commit's eight wake-ups. But Netty's sockets and timers belong to one thread, and a caller's full stack would end the engine. |
| **The agent coordinates,** as a node does | Not built, and the only way that we see to half: a worker would have two rounds, and a machine's requests would share frames. The agent would need a table, the guards of limited certificates, and each worker's share of permits. |
| Agents ask the oracle's leader, and no relay | Not built. The measured cluster had no relays, so they were not its delay. A hundred agents would send the leader up to 300,000 requests a second. |
| Later reads of `begin()` go to a coordinator; its starts go to any node | Switched every 3 s in one run, neither moved the loops' CPU beyond the noise. That run was overloaded, so it shows little. |
| Fewer copies of values, and of frames' builders | Not built. Each is about 1% of the client. |

## Wrong guesses

- **That a worker's twelve answers were twelve wake-ups.** They were under seven, since answers that come close together share a turn.
- That the agent rebuilt frames, or wrote more than once in a turn.
- That an overloaded run against the stand-in nodes says something about the client. They give no turns and no permits, so a backlog there never ends.
