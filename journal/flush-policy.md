# One flush policy, and frames that nobody waits for

This supersedes "When to send" in [crowd.md](crowd.md) and "Space the writes" in [scale.md](scale.md). Its own gap between writes is superseded by [gap.md](gap.md).

## The problems

Three rules decided when a socket was written to: `Pace` (a rest between turns), `Spacing` (a gap for each connection) and
`AnswerGatherer`. Each read the real clock and had its own trigger, and none ran in the simulator.

And on 150 machines at a twenty-fifth of the user's load, a node sent 1,130 frames a second, of which its commits explained
about 300 (design-study figures). By arithmetic the rest were 280 beats, up to two answers to each (a lease's confirmation at
once, an acknowledgement after the sync), 150 probes and the questions to the oracle.

## Frames that nobody waits for

| option | verdict |
|---|---|
| Skip a beat if any frame went to that peer lately | Saves nothing at low load, where the beat's frame also carries the heartbeats. Not built. |
| Mark a whole frame as unhurried | A mixed frame would have its confirmation answered at once and its append after the sync. Not built. |
| **Mark each Raft message, and have its answer repeat the mark** | Built. An older node ignores the mark and answers at once, so it needs no feature level. |

A leader knows the last entry and the last round that somebody waits for. Everything beyond them is unhurried. `Outbox` keeps
such a frame open: a heartbeat for 20 ms, an answer until the next heartbeat to that node. If somebody starts to wait for an entry
that went unhurried, the followers are asked again.

A renewal now takes up to 150 ms longer, so the lease went from 300 to 400 ms. It costs no frames, so a lease is kept for 10 s
and not 2: at that load 86% of reads were leased.

With probes at 8 a second ([headroom.md](headroom.md)), the same 150 machines' shape sent **540 frames a second** from a node (514 to 577). The two
changes were not measured apart. The median commit did not gain: 33 ms, where the design study had 30 on other machines.

We guessed wrongly once. A catch-up test failed, and we blamed a longer fallback period that was tried in the same change. The test had
only reached its fault by chance: its slow disk just keeps up until something is missed. It now makes the replica miss something first, and
fails without `Backlog`.

## One policy

`FlushPolicy` has one number for each thread, a pressure that rises while the thread is busy for over 35% of its time. The three waits are
that pressure times 0.5 ms, 1.5 ms, and the link's round trip. So `Spacing`'s burst allowance is gone: a quiet thread has no pressure. It is
given its clock, and the simulator's loops run it whenever they have a processor.

We expected longer waits to pay on small machines, where a packet costs so much. They did not. Thirty storage machines of 2 cores carried 7,500 `crawl`
transactions a second from 500 clients. All processes switched variant every 5 s, and each figure is the median over a variant's 12 seconds.

| rest, answers, gap (ms) | also | p50, ms | p99, ms | packets a second, in and out | machine's CPU, % of a core |
|---|---|--:|--:|--:|--:|
| 0.5, 1.5, round trip | | 77 | 161 | 14,020 | 138 |
| none | | 68 | 134 | 14,740 | 139 |
| 0.5, 1.5, round trip | delayed acknowledgements | 66 | 135 | 13,630 | 137 |
| 2, 1.5, none | | 69 | 143 | 13,850 | 134 |
| 0.5, 1.5, 8 | | 68 | 156 | 11,960 | 137 |
| 0.5, 1.5, round trip | no fallback before 30 ms | 72 | 179 | 13,400 | 138 |
| 2, 3, 8 | both | 76 | 166 | 11,090 | 125 |
| 4, none, none | | 84 | 186 | 13,160 | 131 |

Leaders were moving all through that run, so differences of 10 ms are noise. A calmer run on the same machines, with 16 seconds each:

| | p50, p99, ms | with delayed acknowledgements |
|---|--:|--:|
| The policy | 63, 124 | **57, 111** |
| No waits | 62, 118 | 61, 113 |

So in this shape the waits neither gain nor lose: a connection is rarely written to twice in a round trip. They stay for the two shapes in which
they were measured to pay, a crowd on one machine and few busy clients on many.

On one machine the whole release did no harm to a crowd. With 2,000 stores at 20,000 a second for 12 s, in turns, it had a p99 of 38, 36 and 31 ms at 403, 376 and 356 µs a commit.
0.2.0 had 46 and 43 ms at 364 and 361 µs, and its first run passed our time limit. Few busy clients on many machines were not measured again.

**Delayed acknowledgements** were kept. A thin client's connection is quiet between transactions, and Linux then acknowledges every frame at once, in
a packet of its own. Clearing `TCP_QUICKACK` at each write saved 500 packets a second of those that a node receives.

## Where a commit's time goes on such machines

A quarter fewer packets saved a tenth of the CPU, so packets are not the whole cost. In the calmer run the kernel's handshake took 1.7 to 2.0 ms
(p90 6, p99 21), yet a prewrite spent 14 ms in its node. The node's loop ran for 33% of the time and *waited for a core* for 43%, about 0.9 ms at each wake-up.
The log's thread waited 0.6 ms at each. The process had 0.45 cores of the machine's 1.4 busy ones; the tunnel and the disk's loop device had the rest.
A commit is about forty such wake-ups in a row. No flush rule shortens that.
