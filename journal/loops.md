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
