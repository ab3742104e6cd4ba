# Fewer waits in a loop

## The problem

At 3,000 commits a second, a fifth of its peak, 0.6.0's median was 10 ms, where a lone commit takes 2.3. Its loops counted as busy by then, so they rested between turns and synced once in 4 ms.
At the peak, a loop that had given all its clients to socket threads used half of its own core, while those threads waited for one as long as they ran.

## Options

Three nodes on six cores of an otherwise idle machine, 2,000 clients. The variant was switched within runs, in phases of 4 s. Each figure is one phase.

| at 3,000 a second | p50, ms | loops, µs a commit | logs |
|---|---|---|---|
| Rests to 500 µs, and syncs in bars of 4 ms | 10.4; 10.2 | 409; 415 | 68; 56 |
| Those rests, and no bars | 9.0; 7.4; 6.7 | 405; 409; 407 | 142; 183; 182 |
| Rests to 250 µs | 5.5; 5.3 | 503; 506 | 194; 192 |
| No rests | 3.6; 3.1 | 717; 683 | 247; 256 |

At 9,000 a second the first, second and last gave 12.3, 9.0 and 6.5 ms. At the peak, bars changed neither the rate nor the CPU beyond the noise.

| clients on socket threads, 576 at once | a second | p99, ms |
|---|---|---|
| All | 20,708; 17,794; 18,285 | 54; 74; 49 |
| None | 22,262; 19,939; 19,981 | 40; 50; 54 |

With 768 at once, nearly all gave 24,101, none 24,664, and half 27,553.

## What was kept

- **Syncs are spaced only where cores are short.** That is `Thrift`'s signal, so it has taken over the bars, and `Cadence` is gone.
- **A node's loop rests only so much that it stays 60% busy,** and not 35%. With no rests at all it would be nearly full at any load, and `SocketThreads`, `LoopCores` and `Shares` all read that as work.
- **A loop gives up its clients a quarter at a time,** while it is over 80% busy for half a second, and takes one back if that leaves it below 75%. A first rule, which needed two calm seconds in a row below 70%, ended with nearly all on the threads.
  A second, from 90% on, kept nearly all on the loop, and its p99 at 20,000 a second was [worse than that of 0.6.0](new-leader.md#measured). The present limits lie between those, and were not timed by themselves.

**The cost:** a lightly loaded node spends more CPU on a commit, and syncs about three times as often. Seven nodes that used 70% of their ten cores took a quarter more CPU for a direct commit than in 0.6.0, in two pairs of three. `Thrift` brings the waits back only once the loops wait for cores.

## One policy

`Thrift`, `OwnSyncWait`, the rests of `FlushPolicy` and the socket threads' pace then became `Pacing`. It has one pressure: a crowd raises that to a half by keeping a thread busy, and to the full by leaving it short of a core.
Turns are then up to 1 ms apart, and syncs up to 5. The simulator runs it for every process that has a `Processor`.

| gone | why |
|---|---|
| The socket threads' own pace, with the wake-up that undid it | Their CPU was 33 to 37 µs a commit at 0.5, 1 and 2 ms. |
| Bars of 8 ms for loops that share a thread, from 35% busy on | On separate machines [a prewrite spent 11 to 18 ms in a node](where-the-time-goes.md) whose sync took 0.8, with a third of the cores idle. **We were wrong to blame the bars:** without them it took 18 ms against 17. |
| Bars that go by the time of day, and outlast their cause | They were never timed against plain spacing. |

Each wait by itself, switched within runs on an idle machine as in [the entry on full cores](full-cores.md#what-was-tried):

| | a second | µs a commit: loops and sockets; log |
|---|--:|--:|
| 800 at once, as built | 27,100 | 120; 14 |
| No spacing of syncs | 26,400 | 123; 16 |
| Urgent frames wait too | 24,500 | 126; 14 |
| An earlier run, as built | 19,200 | 163; 21 |
| No rests in it | 16,700 | 192; 26 |
| No spacing of syncs in it | 21,000 | 155; 23 |

Only the rests show a gain beyond the noise there. The spacing saved a quarter of the log's CPU at 15,000 a second on a crowded machine, and [thin loops need it](thrift.md).
At 3,000 a second, p50 and p99 were 3.1 and 5.4 ms with or without the waits, for 1,100 µs of CPU a commit. A lone commit took 2.1 ms. Each is one run.

The gap between writes to other machines stays in `FlushPolicy`, with its own signal. A fixed one was as good with 8 links on a machine, but [worse with 70](where-the-time-goes.md).
