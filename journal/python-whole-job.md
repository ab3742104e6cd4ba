# Observers, ranges and recipes in Python

A Python worker could write keys, but could not run an observer, trigger one, list from a column, scan a part or commit serializably. So it could not be part of a crawl pipeline.

## What runs where

| part | runs in | why |
|---|---|---|
| Which nodes a worker waits at | The node (`Nodes.crew`) | Python needs no table, and Java uses the same `Crews`. |
| The survey of all buckets | The node, 512 buckets for each request (`Survey`) | 160,000 buckets take 313 requests. |
| Why a commit was rolled back | The node (`Coordinated.cause`) | A trigger for an undefined observer, and a run that another had overtaken, both looked like an outage. |
| Waiting for work, and renewing tickets | Python | A ticket must end with its worker. A coordinator that held them would have state to lose. |
| Making a trigger's key | Python, with `xxhash` | Limited certificates already judge encoded keys, so no new field needs a guard. The combiner's queues and `after=` need the hash anyway. |

Each feature is a coroutine over `Attempt`. The blocking form runs that coroutine on the store's loop, and a run's function on a thread.

These were rejected by reasoning, and not built:

- **All requests for work through the store's one coordinator.** A dead node's `RETRY` would make the store change its coordinator every 2.4 s. A worker asks each node itself, and another only after a failure.
- **Java's ids, from the transaction's start.** `add` would then have to be awaited, and a forgotten `await` would drop the item. Ids have the time and 84 random bits, so `add` only buffers.
- **`ThreadPoolExecutor`.** It takes no work once the main thread has returned, and a function that hangs would keep the process from ending.

## Beside Java

`python/bench/features.py` and `Features.java`, one caller, three nodes and the client on two cores of a host with a load of 60 to 110. Each ran once, so a ratio below 1.5 says little.
Java's CPU includes its compiler, which was still at work. All figures are microseconds for each key, item or run.

| | Python's time | Java's time | Python's CPU | Java's CPU |
|---|---|---|---|---|
| list 10, backwards | 496 | 365 | 153 | 217 |
| list 100,000 | 4.3 | 3.2 | 1.5 | 1.2 |
| scan 100,000 in 500 parts | 27 | 23 | 6.8 | 11 |
| scan 100,000 in 4 parts | 9.4 | 7.3 | 2.1 | 4.6 |
| index, 10 | 1,044 | 672 | 441 | 355 |
| index, 1,000 | 76 | 35 | 29 | 15 |
| index, 100,000 | 5.8 | 2.4 | 2.5 | 1.8 |
| serializable, 2 reads | 5,627 | 5,044 | 857 | 2,225 |
| serializable, 10,000 reads | 29 | 19 | 8.4 | 20 |
| claim and finish 1 | 20,981 | 20,303 | 3,790 | 6,300 |
| claim and finish 1,000 | 350 | 400 | 44 | 64 |
| one trigger until its run | 11,875 | 12,498 | 2,283 | 3,800 |
| a backlog of 5,000, 64 threads | 1,206 | 1,066 | 636 | 670 |
| the same with asyncio | 1,119 | | 383 | |
| combine 1 | 69,854 | 58,072 | 8,500 | 15,000 |
| combine 20,000 | 64 | 49 | 16 | 31 |

The index was the worst. Each of its 16 rows was asked for the whole limit, and rows that ran out were refilled one at a time. Now a row is first asked for its share and three standard
deviations, and all rows that are half used up share a round trip. Old and new ran in turn, three times:

| time for each term | before | after |
|---|---|---|
| 10 | 1,145, 1,329, 1,237 | 1,161, 1,079, 1,019 |
| 1,000 | 61, 63, 102 | 24, 20, 18 |
| 100,000 | 4.6, 6.8, 5.5 | 5.2, 4.9, 3.9 |

The share gives the threefold gain at 1,000. The shared round trip acts at 100,000, where its gain is within the noise, and the CPU rose from 2.3-2.9 to 2.6-3.3. Java still asks each row for the whole limit.

## Checks

In `test_shared_work.py`, Java and Python processes share a queue, two observers, an index, a counter and a combiner. Each step writes a column of its transaction's own, so that no conflict can hide a second commit.
With two loops in each node, 15 workers and 5 nodes killed, and a file that grew from 2 buckets to 9, each of 2,200 pages had each step once. A real node of 0.4.0 gets the clear refusals.

The pages of notifications in data from below feature level 4 are reopened as in Java, but no test has given one to Python.
