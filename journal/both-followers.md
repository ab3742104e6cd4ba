# Entries go to both followers

It supersedes [Urgent entries go to one follower](one-follower.md).

## The problem

An entry went at once only to the heir. So a commit waited for one particular follower, and 10 to 20 ms more whenever that one was late. On 8 + 8 virtual machines at 30,000 commits a second,
a trial that sent to both had 0.86 of the p50 and 0.78 of the p99.

## Options

| option | verdict |
|---|---|
| One follower, and the other after 10 ms | Deleted, with `Fallbacks`, two of `RaftHost`'s callbacks, and the difference between entries that are held and those that lag. |
| The same with a shorter wait | [Tried earlier](regulators.md#fallbacks-and-catchup): at 2 ms it sent most of the frames anyway. |
| **Both at once** | Built. It has no state and no timer. |

## What it gains by itself

In the simulator, with seven nodes and 200 transactions a second, p99 fell from 5.9 to 5.6 ms. In the 3 s after one node's syncs began to take 50 ms, it was 43 ms before and is 6.4 now: the two followers are a majority without their leader.
It does nothing for a node that pauses, whose own buckets wait for it. [That takes other leaders](prompt-leaders.md).

## What it costs

`bench crawl --pages 20000` against both builds at the same moment, on one crowded machine, once each. Each node had one loop.

| | server CPU a commit, to one | to both |
|---|--:|--:|
| 5 nodes, 256 at once, about 8,300 a second | 556 µs | 557 µs |
| 9 nodes, 1,500 a second | 2,994 µs | 3,165 µs |

The second follower logged and applied every entry before too. What is new is the frames and syncs that bring them one turn at a time. Busy nodes exchange a frame and sync in every turn anyway, so the cost falls on those that have time to spare.
Entries that nobody waits for, such as the commits of secondary keys, still wait for a frame that leaves for another reason.

## What it uncovered

Seed 4102 of `RaftSimulationTest` left a benched, emptied replica unfilled. A leader tries such a replica once in a rest, when its owner calls `repeatHeartbeat`. Nodes always do, but half of that test's runs never did. Now all do.
