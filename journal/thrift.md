# Many thin loops on few cores

## The problem

A loop makes large batches only when it is busy itself. Fifteen loops that are each a tenth busy wake for every frame and sync for every entry, and together fill their machine with that.
With eight processes on 32 cores, the peak of the full load fell from 28,000 a second to 12,600 when each had six loops.

## Under load

Three processes of five loops shared four cores with their generator: 40 direct clients, 120 at once. The variant was switched every 2 s inside one run, three or four times each.

| least time between turns, syncs (ms) | commits a second | p99, ms | servers' µs a commit | context switches a commit | syncs a commit |
|---|--:|--:|--:|--:|--:|
| None | 2,151 | 90 | 1,377 | 31.8 | 3.39 |
| None, 4 | 2,696 | 78 | 1,063 | 18.8 | 1.14 |
| None, 8 | 2,807 | 70 | 978 | 15.6 | 0.65 |
| 1, 4; socket threads 0.5 | 2,902 | 72 | 952 | 14.9 | 1.05 |
| 2, 6; socket threads 0.5 | 2,828 | 64 | 888 | 11.0 | 0.79 |
| 2, 6; socket threads 1 | 2,536 | 83 | 987 | 11.5 | 0.92 |
| *A second run, with the regulator:* off | 2,224 | 92 | 1,379 | 32.8 | 3.64 |
| None, up to 6 | 2,630 | 75 | 1,113 | 19.0 | 1.08 |
| **Up to 1.5, 6** | 2,651 | 90 | 1,065 | 14.1 | 1.03 |
| Up to 2.5, 9 | 2,549 | 71 | 1,048 | 12.3 | 0.79 |

So waiting makes commits *faster* where cores are short, and most of that is the syncs. Where they are not, it would only add to every hop.
`Thrift` therefore goes by the time that the loop's own thread has waited for a core. The thread's busy share, which paces a crowd's turns, never rises in a thin loop.

A busy loop with cores to spare keeps 2.5 ms between syncs. With three processes of two loops on 12 cores, that halved the syncs, from 0.12 a commit, and took the logs' threads from 36 µs a commit to 24.
The disk got 14 to 15 KB for a commit, and not 17 to 18. Those trials also [moved the peers' sockets](loops.md#second-try), and were of 4 s each.

The simulator does not run the rule itself. Its later loops always space their syncs.

## Idle

Four processes of 15 loops with 1,024 buckets and no client, for 10 s, one run each:

| | cores, without the compilers | context switches a second | packets a second |
|---|--:|--:|--:|
| Each loop ticks and beats at its own time | 1.26 | 27,700 | 2,115 |
| **In step; heartbeats gather for 3 ms, and wake no loop** | 0.86 | 11,900 | 551 |

An idle loop now takes 1.4% of a core. Over half of that is its own thread, mostly the 100 ticks a second, and a quarter is its rows' chores.
