# Several loops in one process

## The problem

A node is one thread, which is full at about 24,000 `crawl` commits a second. A large server ran a JVM and a port for every four cores. Nine nodes on 12 cores cost over twice what
three do: more than six nodes take the direct path, and every pair of nodes, and of client and node, has a connection of its own.

## Options

Only the first was built. The others lost on paper.

| option | for | against |
|---|---|---|
| **Each loop is a member, with its own log and rows** | The core stays single-threaded and nearly unchanged, and the simulator runs it | Ids show through; more and smaller frames and syncs; no safe move between siblings |
| One id, with buckets spread over loops | Old commands see one node; moves between loops need no Raft | The table, starts, lock memory, beats and checkpoints become shared between threads, and each frame must be taken apart by group |
| Members with one log | Fewer syncs: see below | One checkpoint and one damage for all loops, and a new format |
| Sockets on the loops' own threads | No hand-off | A stuck loop stops every connection that it serves |

## Measured

One 32-core machine that ran nothing else, servers on 12 cores, three replicas, `crawl` on 200,000 pages from 2,000 clients with 768 at once. 32 s of warm-up and 12 s measured,
**one run each**, every answer checked. Frames (those between siblings too) and syncs are of the whole run, loading included. The new build has all other changes up to it.

| | commits a second | p99, ms | server CPU a commit, µs | frames a commit | log syncs a commit |
|---|--:|--:|--:|--:|--:|
| 0.4.0, 3 nodes | 24,229 | 47 | 262 | 2.4 | 0.06 |
| 0.4.0, 5 nodes | 21,448 | 63 | 419 | 3.1 | 0.10 |
| 0.4.0, 9 nodes | 12,187 | 124 | 897 | 13.4 | 0.31 |
| 3 processes of 1 loop | 22,630 | 52 | 286 | 2.4 | 0.06 |
| 3 of 2 | 21,535 | 68 | 399 | 3.7 | 0.14 |
| 3 of 3 | 22,339 | 53 | 428 | 5.7 | 0.21 |
| 3 of 4 | 17,968 | 69 | 561 | 8.4 | 0.32 |

Nine loops cost 0.48 of nine nodes, and commit 1.8 times as much. Much of that is that they keep the coordinated path, since the limit of six now counts processes.

**The aim of twice 0.4.0's best on 12 cores is missed: no number of loops beat three plain nodes there.** Over a run, one process of one loop spent 46 s on its loop, 22 on
socket threads and 8 on its log. With three loops it spent 67, 41 and 18. Batches shrink as loops multiply, and every peer's frame now changes threads twice. The loops are then
under half busy, so they should pay where a process has eight cores or more. That was not measured. Next to try: one log for all loops, and replicas on loops of the same index.

## Wrong guesses

- **That the default can follow the cores.** One loop for every two cores became one for every four after the table, and then just one. An ordinary disk replacement would have given
  a node of 0.4.0 eight loops, of which seven stay empty (see below), for no measured gain. Before the default can rise, buckets must be able to move between siblings, and a process of eight cores must be shown to gain.
- **That a move between siblings is as harmless as one within a zone.** It passes through the voters A1, A2, B and C, so one process's death stops the bucket, and one lost disk
  takes a recovery. We saw that, exempted it from the simulator's faults, and meant to document it. A model tester hit it on real processes at the first try. No order of single steps
  avoids it, so such moves are no longer made. The price: with as many processes as replicas, loops that are added later stay empty. Joint consensus would lift that.
  So a replaced disk that gets more loops than its node had leaves all buckets with a fraction of the memory.
- **That different machines as a preference would do.** With three processes, a dead one's replicas would be rebuilt beside the others. Siblings are excluded outright.
- **That later loops only follow the first.** Two of 400 seeds emptied every first loop that a client knew, and those never joined though their siblings were members. They are now invited.
- **That a later loop may be refused while its process drains.** After an `undrain` nothing was wrong, but during one it never joined (one seed of 1,000). It now joins as draining.

## Clients that know no loops

0.4.0's observer workers ask each address once, so one loop would have had all their requests. That loop asks its siblings too, and keeps the offers that come second for the next request.
0.4.0's `status` and `recover` would take later loops for lost, so their full inspection is refused with a message. Its `verify` and `node ready` still say, wrongly, that such a node is down.

Each loop sees its part of the free disk space, since the reserve's rules give out shares of what is free, and all loops may take theirs at once. No full disk was tried with several loops.

## Second try

Replicas now sit on loops of one index. `crawl` from 2,000 clients with 900 at once ran on 12 cores, and [switches](loops-switches.patch) changed the variant every 2 s, twice each.
*Lanes* give each loop its own connection to the same loop of each peer, on its own thread, so that replication changes no thread.

| two loops each, on a quiet host | commits a second | p99, ms | µs a commit: loops and sockets | syncs a commit |
|---|--:|--:|--:|--:|
| As it was | 25,628 | 61 | 236 | 0.12 |
| Syncs 2.5 ms apart, and lanes | 27,660 | 61 | 223 | 0.06 |
| And socket threads take a turn every 1.5 ms | 28,454 | 57 | 211 | 0.06 |
| The same, with the peers on one thread that never rests, in place of lanes | 28,324 | 53 | 230 | 0.07 |

Only [the spacing of syncs](thrift.md), which all three share, was kept. Lanes saved about 5% of the CPU and none of the time, and loops would no longer share packets.

With three loops each, the host took 2 to 9 cores, so those trials say little. All sockets on the loops' own threads did best there, with 23,610 a second against 14,000 to 18,700, but it also lost the fewest cores.
With five loops each on four cores it cost 10 to 20% more than socket threads.

One loop on two cores did as many commits without socket threads, 13,748 against 12,680, at 192 µs for loop and sockets against 222. But that loop is then 0.8 busy, and can't reach what two cores could. The rule stays.

**Twice 0.4.0's rate on 12 cores is still missed.** It needs 250 µs a commit with every core full. With three loops and lanes, the kernel's sending was 17% of the CPU, protobuf 15, the rows 15, and Netty 9.
All wake-ups were 10% and the log 9, so even none at all would not be enough. One log for all loops could save perhaps half of the log's share, and was not built.

## The default

With all of that, one run each on a quiet machine: 100,000 pages, 900 at once, 27 s of warm-up and 9 s measured. No answer was wrong.

| | cores for each process | commits a second | p99, ms | µs a commit |
|---|--:|--:|--:|--:|
| 0.4.0 | 4 | 24,984 | 53 | 291 |
| One loop | 4 | 29,747 | 46 | 269 |
| Two | 4 | 27,974 | 58 | 335 |
| One | 8 | 28,189 | 50 | 275 |
| Two | 8 | 28,871 | 59 | 349 |

We expected two loops to win on eight cores. They only cost more. The servers used 10 of their 24 cores, so something else was the limit: perhaps the one disk, or the generator's ten cores. We did not find out.

So a new folder gets one loop for every eight cores, and a second only from 16 on. That more loops gain there is reasoned, since one loop keeps under three cores busy. It was not measured.

## Moves between siblings

| option | verdict |
|---|---|
| Remove A1, and then promote A2 | In between, the loss of B or C costs the majority |
| Swap them in one entry | A1 with B, and A2 with C, are both majorities |
| Joint consensus, as a phase that the leader ends | A leader must hand over to its sibling in the middle of it, and several moves of a group may overlap |
| **A1 and A2 are both voters, and share one vote** | Built |

A shared vote has the lesser of its voters' standings. The quorums are then exactly those of joint consensus, as `SharedVoteTest` checks for all standings, and a move keeps its usual steps.
The entry says who shares, since leaders' tables differ. A group is never benched and sharing at once.

Of 600 seeds with loops wherever the cluster was small enough, one failed: the simulator checked observers while a late write of its own was still being handled.

## The rules in detail, at 0.5.0

- **One connection** joins two processes, or a client and a process, and each frame names its loops. Socket threads have all connections, so a stuck loop holds up
  other threads' loops for 0.1 s at most. Frames for it are dropped once they fill its part of the network's memory.
- **Siblings beat in the same tick,** so their heartbeats to one process share a packet. A heartbeat wakes no loop: it waits for the next tick.
- **Threads:** one for each loop, up to one for every three cores. Further loops share those, and their wake-ups.
- **Between siblings** a frame is handed over as an object. Passing a request to a sibling is no forward, unless it has just come from one.
- **A client that names no loop** is served by one that its connection picks, which passes requests on and gathers observers' work from all. It gets a table with plain addresses.
