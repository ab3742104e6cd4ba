# The garbage collector and a node's memory

## The problem

A pause stops every bucket of a node, and one of 700 ms causes elections. A collector's barriers are paid on the one
thread that bounds a node's rate.

## Collectors

`bench crawl --pages 100000 --rate 5000` on three 4 GiB nodes for 20 s, in pairs that ran at the same time on an overloaded
machine, as in [threads](threads.md). Only the two halves of a row compare. CPU is µs a commit without the JIT compiler.

| A | CPU | of it collecting | longest pause | peak memory | B | CPU | of it collecting | longest pause | peak memory |
|---|---|---|---|---|---|---|---|---|---|
| G1 | 552 | 1 | 21 ms | 1,468 MiB | Parallel | 541 | 2 | 12 ms | 1,068 MiB |
| G1 | 687 | 2 | 9 ms | 1,534 MiB | ZGC | 711 | 8 | none logged | 2,121 MiB |
| G1, wide headers | 443 | 1 | 12 ms | 1,420 MiB | Serial | 435 | under 1 | 8 ms | 1,059 MiB |

The guess was that G1's barriers would cost a tenth. They cost 2% at most, which is within the noise: nearly everything
dies young, and rows live outside the heap.

**G1** is the default. Parallel and Serial collect the old generation in one pause that grows with the heap, and the log
tail is promoted steadily, so that pause will come. These runs were too short to see one. ZGC cost the most CPU and memory.
**Serial** serves nodes under 1 GiB: it has no threads or tables of its own, and a full collection of a 208 MiB heap took
30 to 47 ms. Compact object headers are on for the heap that they save. Their effect on CPU was not measured apart.

## Pauses on busy cores

A transaction touches nearly every node of a small cluster, so all their pauses add up. After a load, G1 had shrunk a heap of 3.5 GiB to
540 MiB, and paused every 0.8 s to copy under 10 MB. Five nodes of one cluster then ran with different options, for about 35 s of `crawl`
at 35,000 a second. They had just restarted, so even the first had not shrunk yet.

| options | pauses | in all, ms | median | longest |
|---|--:|--:|--:|--:|
| None | 15 | 165 | 7.9 | 30 |
| `-Xms` at half of the limit | 13 | 96 | 5.8 | 22 |
| And 4 threads, not 10 | 12 | 113 | 8.0 | 19 |
| And 2 threads, promoting after one collection | 14 | 101 | 5.4 | 16 |
| And 4 threads, promoting so, with the heap touched at the start | 15 | 82 | 4.8 | 12 |

The clear gain is `-Xms`, which makes pauses a third as frequent as in a shrunken heap. The rest is one short run. Touching the heap was left
out, since every idle node would take its memory at once. [That was a mistake](tail.md#three-more-causes), and the heap now has its full size from the start. Nodes now promote at the first collection and aim at pauses of 15 ms, because a log
tail that grows while a replica is away would otherwise be copied again and again; those two were reasoned, and timed only as part of
[failover](failover.md#at-full-size).

## Fitting 512 MiB

Peak resident memory of one node under `crawl` at 3,000 a second, with TLS:

| heap / RocksDB | other options | peak |
|---|---|---|
| 208 / 64 MiB | huge pages for the heap and malloc | 520 MiB |
| 208 / 32 MiB | the same | 523 MiB, in a run of 65 s and not 45 |
| 208 / 32 MiB | no huge pages; the native heap trimmed every 2 s | 485 MiB |

Halving RocksDB's share was the obvious step and did nothing that could be seen: the excess was the allocator's slack.
A heap of 192 MiB was tried too, and ran out under twelve writers of 8 MiB values. At 208 MiB that load is at the edge.

## The rules in detail, at 0.5.0

The node's limits on locks, backlog and retained log follow the heap. Writers wait when they are reached. The
smallest node has peaked at about 370 MiB with transactions of 64 MB, and at 490 MiB under 48 writers of 8 MiB values.
A transaction of 8,000 keys of 8 KiB took it to 400 MiB, and lasted 4 to 5 s on a busy machine.

With G1 the heap has a fixed size. Once an eighth of it is in use, garbage included, a background thread makes all of it resident
(from Linux 5.14 on), since first touches would otherwise stall the node. If you override `-Xmx`, give the same `-Xms` too.
