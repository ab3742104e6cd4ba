# What makes the tail: compactions on busy cores

## The problem

`crawl` [missed its p99 of 50 ms](held-rates.md) while almost half of its six cores were idle. [A probe](tail.py) set each second's p99 beside the nodes' metrics and their threads' `schedstat`.
These are seconds of one run at 15,000 a second, alone on a machine. Times are in ms.

| second | p99 | RocksDB's threads, cores | drains, cores | all, cores | a loop waited for a core | collecting | longest sync, at most | permits |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Median of each column | 131 | 0 | 0.04 | 4.9 | 125 | 13 | 25 | 0 |
| 6 | 418 | 1.2 | 0.7 | 5.9 | 498 | 17 | 25 | 0 |
| 8 | 717 | 0.5 | 0.07 | 4.9 | 159 | 11 | 25 | 4,069 |
| 25 | 276 | 2.6 | 0.03 | 5.9 | 453 | 23 | 10 | 0 |
| 28 | 227 | 2.7 | 0.04 | 5.9 | 486 | 86 | 25 | 0 |

**The mean hid bursts.** Replicas get the same rows, so all three flush and compact at about the same time, for seconds. Each loop then waits for a core as long as it runs, though those threads are five nice levels lower.
Long collections and permits follow from that.

## What was tried

Three endless shell loops stood in for the compactions, at 10,000 a second. Their class was switched every 3 s in a random order, five times each, and the first second after a switch was left out.
The machine was busy, and its host took a part. These are the median seconds. `Thrift` was off from the third row on.

| the three are | p99, ms | a loop waited for a core, ms a second |
|---|--:|--:|
| Stopped | 32 | 27 |
| At nice 5, as it was | 199 | 242 |
| At nice 5 | 154 | 473 |
| At nice 5, with slices of 30 ms | 178 | 497 |
| At nice 10, with those slices, in the batch class | 138 | 352 |
| At nice 19 | 107 | 394 |
| At nice 5, kept to two of the cores | 48 | 196 |
| **In the idle class** | **39** | **45** |

So it is no matter of weight. Our reading is that Linux looks for an idle core when a thread wakes, and with none it leaves the thread where it or its waker was. Loops and socket threads then queue on three cores,
while each compaction has one to itself. Only a core that runs the idle class counts as idle.

Keeping compactions to a third of the cores would also hold back an import. With the three stopped, bars of 2 ms gave 33 ms, and [holding back 8 KiB](flat-path-held.patch) 31. With one of them running, `Thrift` made no clear difference.

## What was built

`SpareCores` puts RocksDB's threads in the idle class. That was [rejected before](tail.md#priorities), since a busy machine would starve them until writes stall.
So `Starvation` looks at them five times a second. One that wants a core, and has fallen 150 ms behind a quarter of one, brings all back to nice 5, until none has been short for 3 s.
At first a single short look did that. But a drain was then enough, and one node's compaction, back at nice 5, starved the next node's.

- Linux lets a thread leave that class only with a privilege, or with `ulimit -e 20`. The systemd unit sets that. A node tries it on a thread of its own, and without it stays as it was.
- Drains, the cleaner and the compilers stay out. A Java thread that starves would hold the whole JVM at its next safepoint, and so also the thread that could rescue it.
- A starved compaction may hold one of RocksDB's locks for the 0.8 s until it is noticed. That was not seen.
- The simulator has no cores, and runs none of this.
