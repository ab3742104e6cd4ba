# Loading a new cluster: pack, and then restore

## The problem

A crawl of 40 TB would take one importer about 12 days, and each `--part` reads the whole input. A prototype sorted files into a backup with no cluster, so it needed no second way to commit.
But it ran on one machine, kept a part in memory, and began again after an interruption. The target was a third of the CPU of 0.6.0's import, for links and for pages.

**`pack` now has none of those limits. The target is missed: with its restore it takes 0.47 of that CPU for links, and 0.6 for pages.** That the time falls with the number of nodes or machines was not measured.

## The design

It is a merge sort whose only shared thing is the backup's place. Each machine sorts its own input into runs of up to 256 MiB. A pass merges groups of 100 neighbouring runs, in tasks of one range each, and the last pass writes the parts.
So one pass serves 25 GB of stored keys, two serve 2.5 TB, and three 250 TB. A file counts once a receipt names it, and the tasks follow from the receipts alone.

| option | why it lost |
|---|---|
| Spill by hash into a file for each part, as the prototype did | A wide row need not fit memory. And 10 TB are 40,000 runs times 40,000 parts, in pieces of 6 KB. |
| Equal ranges of positions | They are equal in bytes only while keys are spread evenly. Samples cost 64 numbers a file. |
| Give all machines all files, and let them claim slices | It needs a shared file system and no compression. With its own files, a machine can read a pipe, and `split -n l/I/N` divides one large file. |
| Let machines take over each other's tasks | That needs a verdict on who is dead. Running the command again anywhere does the same. |
| Know the input by names, sizes and times | Those are stand-ins, and a mended line changes them. Reading it again for a CRC needs no parsing. |
| Delete the receipts at the end | A slow machine still reads them, and a command that is run again could not tell its own backup from another. |
| A timestamp from the clock | A restore moves the oracle past it, so one wrong clock would move the cluster's for good. It is 1. |

## The result

[pack.sh](pack.sh), on the [generated files](pack-files.py): 3.9 million links of 172 bytes into 1,024 buckets, and 6,000 pages of 245 KB into 64. Three new nodes and the command shared four cores of a very crowded machine.
Each figure is one run, in CPU seconds, and repeats differed by up to a fifth. Exports after the import and after the restore were the same, for the single copies.

| | 0.6.0's import | pack | restore | share |
|---|--:|--:|--:|--:|
| Links | 282, 335 | 23 | 134 | 0.47 of the second, which ran next |
| Three copies of them | not run | 49 | 334 | |
| Pages | 79, 92 | 20 | 35 | 0.59, likewise |
| Three copies of them | 160 | 52 | 52 | 0.65 |

The backups have 315 MiB of links, and 180 of pages. Before zstd they had 713 and 302.

## What is in the way

**Links.** A restore of only 50,000 takes 31 s of CPU, since the JVMs are new. But each further link still takes 26 µs, and no part of that is large:

| of the nodes' 126 s | |
|---|--:|
| The compilers, over about 680 methods, of which the largest had under a tenth | 39 |
| The loops | 23 |
| The row writer | 15 |
| Flushes, with LZ4 | 11 |
| Drains into the memtable | 8 |
| Compactions | 6 |
| Reading the files, and sending the pages | 10 |
| The collector, the log and the rest | 14 |

The writer, the drains and most compactions would go only with ingested tables, [which the rows' timestamps prevent](restore-speed.md#tried). The larger run was not profiled.

**Pages.** A further page takes 0.6.0's import 5.7 ms, so a third is 1.9. `pack` takes 2.7 and the restore 1.4. Of the 2.7, zstd has 0.9, which buys a backup and a cluster of 0.6 times the size.
Most of the rest is JSON and base64, in many passes over each byte. A parser of our own could do with two, but would be a second judge of bad input.

## Tried

| | gain |
|---|---|
| Give Jackson a whole chunk, and rewrite base64 only if it fails to decode | Parsing the pages took 7 s instead of 14, by the profile. `import` gains the same. |
| A heap that starts at 768 MiB | The pages took 20 and 17 s, against 24 and 25 with 128 MiB. The launcher now starts `pack` at 2% of the memory. |
| Cut a restore's pages at the buckets' ends. A page used to go whole to its first bucket, and the rest again to the next. | For 50,000 links in 1,024 buckets, 31 and 32 s against 35 and 38. None shows once a bucket holds a page or more. |
| Load the parts in their order, so that flushes overlap less | None: compactions took 8.0 s against 5.9. Not kept. |

## A live import

A transaction of 1,000 scattered keys touched about 640 buckets. The importer now sorts a *window*, and cuts its batches from that. A window is what was read while the one before was sent, up to 32 MiB, so slow input does not wait for it.

| links | seconds | the nodes' CPU | the importer's |
|---|---|---|---|
| 0.6.0 | 113, 98 | 241, 287 | 41, 48 |
| A window of objects, with a profiler on | 66 | 189 | 56 |
| A window in one array, as in `pack` | 57, 50 | 176, 155 | 35, 32 |

The later rows have other changes since 0.6.0 too. The price is that `--resume` repeats up to a window more.

## Wrong guesses

- That the restore had one expensive step to remove. Its profile is flat.
- That a window of objects would do. Going through them in sorted order missed the processor's cache for each, and the collector copied them all.

## Tests

`PackTest` runs four passes with tiny sizes on three machines, stops a pack at its steps one by one, and damages its files. On SeaweedFS, two processes with heaps of 64 MiB packed the links while one was killed three times, and the export matched.
With 48 MiB they ran out of memory. The planted bug is `pack-keeps-the-earlier-line`.

A model tester then compared exports with a plain model on real processes: after two merge passes, a full disk, two commands as one machine, a restore over TLS with tables,
a refill after a deletion and an expiry, and an import that was killed three times. All matched. Values of 8 MiB need a heap of 256 MiB in `pack` and `import`, and 192 are too few. 0.6.0's import did with 128 there, and with 192 on random bytes. Limiting the bytes in flight to a twelfth of the heap did not bring it to 192, so the manual states the limit.
