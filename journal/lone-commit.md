# A lone commit

## The problem

One `crawl` commit at a time took 2.8 to 3.5 ms, and over 70 context switches. By count, its path has about 24 wake-ups and three appends to the log in a row, each with two syncs.
Two appends are the protocol's. [The third](shared-log.md#the-third-sync-of-an-idle-commit) is a follower's wait for its own leader's sync.
With appends of 170 µs, the disk's floor is 0.35 ms.

## What each change gains

Three nodes on six cores of an otherwise idle machine, and one client on other cores. The variant was switched every second, three times each, and the figure is the median second's median.
The compilers were still at work, most of all in the first two rows, and the CPU is that of loops and logs alone.

| | p50, ms | context switches | appends | CPU, ms |
|---|--:|--:|--:|--:|
| Two syncs for an append | 3.57 | 82 | 7.4 | 3.6 |
| [One sync](log-end.md#one-sync-for-a-small-batch), as in all rows below | 2.96 | 62 | 7.6 | 4.2 |
| The sync on the loop's own thread | 2.93 | 39 | 8.0 | 2.4 |
| Entries go to both followers at once | 2.33 | 68 | 9.0 | 3.2 |
| A leader's own sync waits 0.1 ms | 2.38 | 53 | 5.9 | 2.7 |
| Loops poll for 0.1 ms after a turn | 2.10 | 57 | 7.2 | 4.1 |
| **That wait, and loops poll for 0.5 ms** | 1.88 | 26 | 5.9 | 6.1 |
| And the log's thread polls | 1.77 | 31 | 6.0 | 8.1 |
| And the client's | 1.77 | 53 | 5.9 | 7.6 |
| All poll, without the wait | 2.00 | 44 | 7.8 | 8.5 |

Polling buys time with CPU, so `Vigil` does it only where that is free: within 6 ms of a write that the loop leads, with few clients, on a thread that is not busy, and while
offering the core to others takes no time. The log's and the client's polling gained too little for theirs. A sync on the loop would also stop the node when its disk hangs.

We expected most from the sync on the loop, which saves the most switches. But it keeps other leaders' entries waiting.

As built, against 0.4.0 in turns, on a busy machine where the three nodes and the client shared four cores:

| | p50, ms | p99, ms | servers' CPU a commit, ms |
|---|---|---|---|
| 0.4.0 | 4.38, 4.06, 3.14, 3.60 | 9.0, 8.8, 7.9, 8.6 | 4.8, 4.1, 2.9, 3.4 |
| Now | 2.29, 2.30, 2.24, 2.37 | 9.0, 6.9, 6.4, 7.2 | 5.8, 5.8, 6.0, 6.2 |

And on a quiet machine, where four briefly warmed clusters shared 24 cores and took turns:

| | p50, ms | servers' CPU a commit, ms |
|---|---|---|
| 0.4.0 | 5.73, 4.74, 4.42 | 7.7, 6.0, 4.4 |
| Now | 2.88, 2.18, 2.30 | 7.6, 6.5, 6.4 |
| With two loops | 3.36, 3.14, 3.23 | 10.9, 10.2, 10.2 |
| And [their sockets' thread polls too](lone-commit-sockets.patch), which was not kept | 3.12, 2.99, 2.64 | 14.6, 14.7, 14.1 |

That is half of 0.4.0's time. Only the switched trial came under the aim of 2 ms.

The simulator has no sleeping cores, and runs none of this.

## The polling was taken out again

After a load, lone commits took 3.0 to 3.9 cores, and 0.4.0's took 1.0 to 1.2. It was not the load's clean-up. A client that commits again at once is always within 6 ms of a write, so all three loops polled all the time.
The length of a poll was switched every second, twelve times each, on warm nodes with six cores. These are the median seconds.

| poll, µs | commits a second | the busiest loop, cores | all servers, cores |
|--:|--:|--:|--:|
| **0** | 462 | 0.30 | 1.27 |
| 50 | 428 | 0.38 | 1.47 |
| 100 | 456 | 0.51 | 1.86 |
| 200 | 469 | 0.68 | 2.43 |
| 500 | 546 | 0.89 | 3.07 |

So only polling without end gains anything: 0.33 ms, for 1.8 cores. One script could have kept a core busy for every loop that it wrote to. `Vigil` is gone, and its wait of 0.1 ms stays as `OwnSyncWait`.
A budget of polling time would have kept the gain for rare commits, but with more code.

With no client, the three nodes used 0.17 of a core together, and the busiest loop 0.03, even before this change.

## The parity

A lone commit had become [0.05 to 0.4 ms slower](flat-path-so-far.md) since 0.4.0. The log's parity was added up byte by byte, which takes 0.28 ns a byte once the compiler has seen long batches.
In the profile of a process with 15 thin loops, whose batches are short, it was 6.4% of all CPU. It now takes eight bytes at a time, at 0.08 ns a byte.
That fits the slowdown, but a lone commit was not timed with only this change.
