# A core for each busy loop

## The problem

With three nodes on six cores, each loop [waited for a core](spare-cores.md) for an eighth of the time, and for half of it in bad seconds, while other cores were idle.
A design study gave each loop a core from outside, and kept the other threads of all three nodes on the other three. Its prototype's rate rose 1.19 and 1.20 times in two quiet pairs.
Pinning only the loops [had gained nothing](flat-path.md).

## Options

Only the last was built.

| option | verdict |
|---|---|
| `cluster up` starts each node on two cores of its own | One node's burst of drains or compiling could not use another's idle core. An added node finds none, and a second cluster takes the same ones. |
| Fixed cores for the loops, from the start | An import, which hardly uses the loops, would lose half of the cores. Containers that all see the host's cores would all choose the first. |
| Claims in one file for the whole machine | It would also help nodes that were started one by one. But a cluster on all cores could take one of another's two, and users would share a file in `/tmp`. |
| **A busy loop keeps the core that it is on, while nobody else uses it** | The nodes of one local cluster tell each other by locks on a file, which end with the process. |

## What was built

`LoopCores` reads each loop's `schedstat` four times a second, and `CoreNeed` smooths it over about one.

- A loop takes its core if it runs 40% of the time, and runs or waits 60%. On a machine with three busy threads for each core it never gets there.
- It gives the core back if it runs less than 40%, or still waits a quarter as long as it runs, which shows another program there. Then it takes none for 5 s.
- Nothing is taken with fewer than two cores for each loop, under a CPU quota, or by a node below 1 GiB, as those of tests are.
- All other threads keep to the cores that no loop has, and each look finds new threads. A serving node starts no processes.
- Two kinds may use more. The collector's workers may use their own node's loop cores, since the loop stands still meanwhile. Compactions in the [idle class](spare-cores.md) may use any.

The simulator has no cores, and runs none of this. `CoreDivisionTest` has the rules.

## What was seen

These are single runs of `crawl` with 200 clients, on a machine that did other work.

| | result |
|---|---|
| One node on two cores | The loop took a core within 2 s. It then waited up to 10% of the time while the node was cold, and mostly under 3%. It gave the core back within 2 s of the load's end. |
| A shell loop, pinned to that core | The loop left within 2 s, and took the other core after its pause. |
| Two nodes on four cores, with the generator on one of those | They took different cores, and waited 0 to 3% of the time, where it had been 6 to 8%. One later fell below 40%, and then waited 12 to 21% while the other kept its core. |
| The looks themselves | 1 to 4 ms of CPU a second |

## Its own gain

Three nodes on six cores ran `crawl` with 384 at once for 35 s, after 35 s of warming, in turn with the commit before, alone on a machine.

| | without: a second | CPU a commit, µs | with: a second | CPU, µs | seconds of CPU that the host withheld |
|---|--:|--:|--:|--:|---|
| First pair | 14,512 | 325 | 16,373 | 267 | few |
| Second | 7,159 | 414 | 12,359 | 339 | 464 and 182 |
| Third | 11,715 | 357 | 15,628 | 282 | 175 and 12 |

Only the first pair had a quiet host, and it gained 1.13 times. The others flatter it.

## What is left

- Two loops may be on the two threads of one physical core. The machines that we had show none.
- A CPU quota counts only at the start. Under one that was set later, the loop kept its core in one of two runs at 1.5 cores of two, and had none after 3 s at 0.9.
- A paused node keeps its claim, so its core is idle until it goes on or dies.
- Nodes that share cores, but were not started by one `cluster up`, disturb each other's trials and gain little.
