# What bounds a restore's speed

**Problem.** On 20 machines of 2 cores a restore ran at 10 to 11 MB/s a node, against a target of 30 ([restore-job.md](restore-job.md)).

**Method.** Three nodes of 4 GiB on one quiet machine, each pinned to 2 cores, with three replicas and cold JVMs. The backup is `crawl`'s: 4.75 million keys,
560 MiB a node, as on the 20 machines. So each node writes as much as it did there, but its network is loopback and its files are in the page cache.
Times are the command's own, with the check. For separate machines, `GeneratedBackup` among the backup module's tests writes the same backup on each.

## Where the time goes

The nodes' cores are 85% busy from start to end, so it is CPU and no wait. The first 3.5 to 4.5 s are the check and the closing. The load then starts at a
third of its final rate, which is about 50 MB/s a node.

| of a node's 30 s of CPU | seconds |
|---|--:|
| Compiling | 6.4 |
| Writing the rows: the stage, the cache, the value log | 5.8 |
| The node's loop: sockets, Raft, applying | 5.3 |
| RocksDB: the drain and the flushes | 4.9 |
| Sending the pages | 1.1 |
| Writing the log | 0.9 |
| The rest: reading the files, collections, compactions | 5.4 |

Reading each file three times was my first suspect, and is innocent: all reading, hashing and parsing is 5% of a profile's samples. It does triple a download from S3.

## The roofline

A scratch program did the least that a replica could: hash a file, parse it, append its large values to one file and put the rest in a RocksDB table. That took 1.3 µs
a key, on a busy machine. The path above takes 4.9 µs without the compiler. With three replicas and 370 bytes a key, two cores could thus reach 190 MB/s a node, and reach 50.

## Tried

| | seconds, in three alternating runs | MB/s a node | CPU seconds a node |
|---|---|---|---|
| Before | 17.3, 17.6, 20.9 | 34, 33, 28 | 29.8, 30.3, 36.0 |
| A page stays one string of bytes up to the replicas' apply | 16.9, 18.5, 19.6 | 35, 32, 30 | 29.0, 32.8, 33.3 |
| The same, with four pages of a file under way and not two | 17.3, 19.1, 19.7 | 34, 31, 30 | 29.8, 32.9, 34.2 |
| The same as the second, with `-XX:InlineSmallCode=1000` | 18.0, 19.1, 18.4 | 33, 31, 32 | 31.0, 33.0, 31.4 |

None gained anything that these runs can show. The profile had promised 5 to 8% for the second, from the four times that each key was decoded or encoded. The loop's cost
is in copying bytes, as [it was for backups](backup.md#what-did-not-help). That change stays only because the rule that loads a page's notifications once was built on it.
The window stays at two.

**Ingesting tables** is the way to the roofline, and is not built. I had taken a snapshot's install for a model, but that goes through the row writer key by key too.

- The rows' keys have RocksDB's user-defined timestamps. Java's `SstFileWriter` can't write one ("Timestamp size mismatch"), and RocksDB refuses to ingest a table that was
  written without. It would take a binding to the C++ writer.
- A table would pass by the stage, the key filter, the size sample and the index of changes, and break the rule that a crash keeps a prefix of the writes.
- If only a checksum is in the log, a replica that replays it needs the backup, for as long as that entry lives. A plain folder, which only the command can read, would need the
  present path as well.

## What is not explained

One machine gives three times the figure of twenty. There the tunnels shared the cores, the slowest processor had half the speed of the fastest, and every bucket that it held went
at its pace. Half of those runs was also outside the steady rate. How much each of these costs has not been measured.

With the packed pages and the nodes' new compiler settings, one more run on twenty machines took 47.3 s, which is 12.5 MB/s a node. The check and the start took 6.4 s, the middle ran at
about 23 MB/s a node, and the last tenth of the keys took a quarter of the loading time. The target of 30 is missed.
