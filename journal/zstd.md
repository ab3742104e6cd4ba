# zstd for large values and for backups

**Problem.** The data decides the number of servers, and nobody had measured real pages. A sample of 3,143 pages of 2,741 hosts (the test pages of four public text extractors) showed that LZ4 leaves 53 KB of a page of 212.

| for one page, in single runs of that study | KB | µs to pack, unpack |
|---|--:|--:|
| LZ4 | 53.1 | 294, 91 |
| zstd 1 | 35.2 | 508, 166 |
| **zstd 3** | 33.0 | 707, 184 |
| zstd 6 | 30.4 | 2,291, 165 |
| zstd 9 with a dictionary of 110 KiB | 28.5 | 3,717, 169 |

Level 6 costs three times the CPU for 8%. A dictionary would have to be stored, sent and kept for ever. A delta against the previous version frees nothing, since old versions last a minute.

## From which size

On prefixes of [generated pages](real-pages.md), in thread CPU time on a crowded machine, one run:

| bytes | LZ4: bytes, µs to pack | zstd 3 |
|--:|--:|--:|
| 1,024 | 762, 3 | 532, 14 |
| 2,560 | 1,598, 5 | 1,066, 19 |
| 8,192 | 3,957, 13 | 2,631, 41 |

zstd would add a tenth or more to a small commit's CPU, and values so small are a negligible part of a crawl's bytes. So it starts at 8 KiB, and smaller values take the same code as before.

## When a cluster starts to use it

A client of 0.6.0 refuses a first byte that it does not know, so it never misreads. But it fails, and the operator must choose when.

| option | why not |
|---|---|
| At feature level 7 | That comes by itself, before the programs are upgraded. |
| An option of each client | One program could cut off all others, and the default would have to stay off for ever. |
| Nodes unpack for old clients | Code only for old programs, on the nodes' loops, and clients name no release. |
| **A parameter of the cluster, which every frame repeats** | Chosen. Thin clients have no table, and running programs follow at once. |

A new cluster starts with it. That alone would be a trap: a new cluster is also what a standby or a restore begins with, and the old programs come back to it after a disaster.
So both take over the source's choice. A restore only ever turns zstd *off*, [as it opens](bugs/failed-restore-ends-zstd.md); a zstd backup is refused by a cluster that has not been told.
Backups follow the same parameter, so until that step 0.6.0 can still read them. Feeds, exports and link agents needed nothing: they pass values as stored, or unpack with the client.

A store whose first transaction only writes has heard no frame yet, which would have given every `lhstore put` LZ4. It now takes its start before it packs, as does [one that was idle](bugs/idle-store-writes-zstd.md).

## The libraries

zstd-jni's calls on arrays hold up collections before Java 22, which is what [starved clients of memory](bugs/large-commits-exceed-memory.md) with LZ4's native code. `ZstdFrames` streams through native buffers instead, with one context for each core.
Where its library can't be loaded, [one in plain Java takes over](bugs/zstd-needs-a-temporary-folder.md).
A frame must state its size, which is checked before anything is allocated. Python uses `zstandard`, since the standard library has zstd only from 3.14 on.

## Backups

Runs of small entries become blocks of 32 KiB at level 1. One stream for the whole file would have compressed the pages again, and would keep a window for each of the hundreds of files that a restore has open.
A backup of 760,000 keys of [generated pages and links](real-pages.md), whose pages had zstd either way, went from 375 to 285 MB.

## What a model tester tried

On real processes of one node, without TLS, and with no finding beyond the three that are linked above:

- **Beside 0.6.0.** Before the step, its Java and Python clients read what the new ones wrote. After it, its gets, lists, scans, exports and observers failed with the error that the manual quotes, and a new worker then took the observer's notification. Its link agent and its standby passed the values on.
- **Backups.** A continuous one went through six switches and two merges, and a chain had links of both releases and both kinds. The first's export and restore, and a rescue of the node's folder, gave the same bytes as the cluster. 0.6.0 refused both backups by their format.
- **Memory.** 3,000 virtual threads with pages of 100 KB peaked at 765 MB, against 0.6.0's 861, and at 1,078 with 64 cores declared. 20 threads with pages of 212 KB fitted a heap of 24 MB with either. Single runs.
