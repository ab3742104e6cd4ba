# The gap between writes

This replaces the gap of [flush-policy.md](flush-policy.md). Its other two waits, for a crowd's turns and answers, stay.

## The problem

[Link agents](link.md) leave one connection for each pair of machines, but with 40 machines on each side one still carries only about a frame a millisecond. Frames share a packet only
if they wait. On the test machines a packet costs each end about 170 µs, so there they should wait for up to 8 ms. On a good network, or for one commit, they should not wait at all.

The old gap was one round trip, times how busy the thread was. That is too short, and a thread that is busy with rows gains nothing by it.

## The signal

Only the last was built. The others lost on paper.

| go by | why not |
|---|---|
| The time in `write` | Behind a tunnel, most of a packet's cost is in another process. |
| The machine's CPU | It says nothing of this thread, and in a container not even of this program. |
| Writes in a round trip | Two transactions at once would be throttled. Zones that are 1 ms apart would get the full gap for packets that cost nothing. |
| **Close writes, and their cost** | |

A write is *close* if its turn began within a round trip of that link's last write. It then can't follow from an answer to that write, so the two could have been one. One transaction at a time makes
next to none, even with 200 nodes. The pressure rises while a thread makes two close writes in a round trip, and loses 15% of its time to writes and to waiting for a core.
A write counts as a fortieth of a round trip at least. A link with no close write among its last four has no gap, so a thin direct client is not slowed for nothing.

The most is four round trips, since a commit's sixteen hops then stay within the 50 round trips that its p99 may take. The thresholds were reasoned, and not tuned.

## Busy links

A machine's links are unequal. With 40 machines on each side, one to a mate or a relay carries about seven times the frames of one to a workers' machine, and half of a commit's legs. For a given number of packets,
the frames' total wait is least if each gap falls with the square root of its link's rate. So that is the rule, from four round trips at two frames a round trip down to one. It [took 8 ms off p50](full-load.md#half), for a quarter more packets.

Nodes without buckets never space their writes. A relay's answers each stand for many transactions, and the agents have spaced the questions already. That was not timed by itself.

## Many links

With a fixed gap, a cluster's packets grow with the square of its machines. So the gap is a round trip for each 14 links that have frames waiting, from four round trips up to ten. An agent counts those of all its threads.
The workers behind one agent also ask the same relay, which they choose by their machine's name.

This is one run on [48 storage and 70 workers' machines](full-load.md#half-a-million) at about 450,000 a second, switched every 5 s. Cores are those of a mean machine, and times are a call's median.

| | a storage machine's cores | a workers' machine's | timestamp, ms | read | prewrite |
|---|--:|--:|--:|--:|--:|
| Four round trips | 4.36 | 3.30 | 15 | 17 | 40 |
| Up to six | 4.33 | 3.20 | 16 | 18 | 40 |
| **That, and one relay for each agent** | 4.33 | 3.11 | 10 | 18 | 40 |
| Up to ten | 4.28 | 2.97 | 11 | 22 | 43 |
| That, and four requests in flight at a relay, not two | 4.34 | 3.02 | 11 | 22 | 43 |

None moved the rate, and **we had expected far more** than these few per cent: a packet costs much less on a busy link than on a thin one. The rule gives that cluster six round trips.
From the third row on, urgent requests also skipped a relay's limit. That showed no gain, and was left out.

The run counted the waiting links once in a window. Links are written on common beats, so that count can be near 0 each time, as a unit test showed. It now takes each window's peak.

## Hot rows

A turn's holder marks its requests `urgent`. On the node, `Haste` marks the frames with their answers, with the group's next round of replication, and with the followers' answers to that.
A thread makes at most four early writes in a round trip, so a flood of conflicts can't undo the gap. Urgent requests for timestamps are not combined.

Hurrying a whole connection or node for some milliseconds would have been simpler, but at 150,000 a second some transaction always holds a turn.

## Measured

Simulated, one seed of `AgentFaultsTest`: ten nodes, a round trip of 2 ms, and one agent with 600 workers that each update a key of their own, one commit at a time. Four more share a row, and alone commit 74 a second.

| | the crowd's commits a second | the agent's packets a commit | the hot row's commits a second |
|---|--:|--:|--:|
| No gap | 23,967 | 0.84 | 59 |
| The gap | 20,854 | 0.34 | 51 |
| **The gap, and urgent frames** | 20,406 | 0.34 | 78 |

So where processors are not full, the gap costs a closed loop a seventh of its rate.

On 24 separate machines of 4 cores, with 2,004 clients behind 12 agents, the pressure was full on nodes and agents. One run each:

| longest gap | closed loop, a second | at 100,000 a second: p50, ms | nodes' CPU a commit, µs |
|---|--:|--:|--:|
| One round trip | 134,000 | 144 | 405 |
| **Four** | 138,000 | 125 | 352 |

The longer gap cost no latency there. The workers' machines were nearly full, which we take to be why. A hot row was not timed on those machines.

## Wrong guesses

- **That a write is close by the time of its frame.** A node queues its frames at the end of a turn, and a full node's turns outlast a round trip. It would never have spaced them.
- **That one machine would show the gap.** Behind [a tunnel](link-tunnel.py) of 1 ms, three and six nodes on two or three cores were so starved that they wrote less than twice in a round trip. The pressure stayed at 0.
