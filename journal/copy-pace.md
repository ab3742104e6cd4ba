# The pace of repair and growth

## The problem

A new node filled at 24 to 29 MB/s on a calm cluster, and at 8 on busy cores. The fixed limit of 64 MiB/s was never reached, so it protected nobody either.

**The floor.** The disk writes 780 MB/s with a sync for each MiB, and a copy is written twice, to the log and to the rows: 390 MB/s. It reads 2.5 GB/s, but a lone page takes 74 µs, which is 34 MB/s of the crawl's pages.
Checksums and sockets take about a millisecond for each MB. Links are 150 bytes, so 150 MB/s is a million a second: no thread may spend over 1 µs on one.

## What was far from it

| cause | now |
|---|---|
| The sender looked for an older version of every key above the safe point, which under a hold is every key | One iterator sees all versions, and only a key with several takes lookups |
| It read large values one by one | A chunk's are announced first, in stretches of 64 KiB where most of their file is wanted (`ValuesAhead`) |
| It read the next chunk only after the last was acknowledged | It reads meanwhile |
| The receiver's loop parsed each row, and its log encoded it again | The bytes are logged as they came, which is the same format, and parsed on the writing thread |
| Copied versions are older than any bound in memory, so each took a lookup | Not while an empty range gets them in order (`Refills`). Nor do they enter the cache |
| Two moves at a time, with 0.5 s between one wave and the next | Eight |

These were timed together, and not one by one.

| not built | why |
|---|---|
| Sending table files | A table mixes buckets, and has its node's own stamps and addresses of values. Every row would have to be written anew, and erasure, holes and the change index would need a second way in. |
| A window of parts | 0.4.0 acknowledges a part that it has skipped. Eight transfers side by side fill the pipeline with no new protocol. |
| Leaving the rows out of the log | It halves the writes, but the disk is not the limit, and a replay would then clear rows that it can't make again. |

## Under load

`CopyPace` goes by how long the node's locks take to be logged, since those wait for everything that a copy competes for. It keeps the mean of the squared waits within twice its usual value, by changing the rate four times a second.
The usual value is learned without copies, and at the least rate. Senders keep to the rate and use parts of 256 KiB. A receiver holds its answers back, so that many senders can't swamp it.
One that leads nothing has no measure of its own, and is slowed only by the senders that wait for it.

The least rate, 32 MiB/s for a process, comes from the repair. In `bin/simulate control --nodes 60 --buckets 18700`, changed to one node on a machine, a lost node's repair moved 238 GB. 42 nodes sent, the busiest 18.4 GB, and 16 took, the busiest 19.1.
The ring makes that the same for 600. So of 200 GB the busiest has 16, which must take under ten minutes.

## Evidence

[copy-pace.sh](copy-pace.sh) adds a fourth node to three, with an empty page cache and new JVMs. Each has three cores of a quiet machine, and all share its disk. One run each:

| | before | with four moves a node |
|---|--:|--:|
| 1,352 MB of links | 29 MB/s | 131 MB/s, and 230 within a wave |
| CPU on the new node, and on the others | 43 s and 114 s | 24 s and 37 s |
| 854 MB of pages and their links | 24 MB/s | not measured |

The two runs before shared the disk with each other. Eight moves halve the pauses between waves, but have not run on a quiet machine: a wrong port in the script's caller cost the time for that.
With all four nodes on four overloaded cores, pages went from 18 MB/s to 44 and 67. A new node of 512 MiB also joined three of 0.4.0 and was drained again, and `verify` found nothing.

Under load it has run only on four cores that other work overloaded too. The seconds' p99 was about 350 ms before and 440 during a copy at 18 MB/s, with the limit at its least. That says little of the regulator.
[Later runs](bugs/new-node-triples-p99.md) show that it misses its aim, and led to a least rate of 4 MiB/s and a tolerance of 1.5.

With eight moves and six cores a node, on a quiet machine, 1,140 MB of pages took 8.3 s: 138 MB/s, in one run. Its half seconds had 30, 79, 144, 137, 7, 77, 138, 132, 50, 58, 134, 131 and 23 MB.
Those buckets had under 50 MB. Full ones would make the pauses between waves count for less, but that was not run.

## Open

- 150 MB/s over a whole filling has not been seen, nor any node above 1.4 GB, where compactions will take more.
- The regulator's tolerance and least rate are reasoned, not tuned. On 20 quiet cores, `D=DIR copy-pace.sh . pages=800000` and then `PAGES=800000 WARM=25 D=DIR copy-pace.sh . load=9000 join` give each second's p99.
- Moves that begin together end together. Serving the oldest first would hide the pause between waves.

## Wrong guesses

- **That an install begins with a clear,** from which the rows could tell that a range is empty. A new replica has nothing to clear, as the profile showed. It now tells them.
- **An arithmetic mean for the usual wait.** It was still far too high a minute after a cold start.
