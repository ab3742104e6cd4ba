# A restore that the cluster owns

It supersedes "Loading without locks" in [backup.md](backup.md).

## The problem

A restore ran beside a cluster that did not know of it. Scripts showed a reader seeing 254 of a transaction's 1,000 keys, a worker turning 100 + 1
into 1, deleted keys coming back with a resumed restore or a late refill, and a half-restored cluster that was healthy and gave a whole backup. Each
page was atomic, and the restore was not. The rule "keep what was written meanwhile" needed the deletion's marker, which clean-up removes.

## Where the closing lives

| option | verdict |
|---|---|
| A flag in the table, which each node checks | A node with an old table serves on. Nothing tells when the last has heard. |
| The director sends "close" and "open" to each bucket | The rules would be in a client's threads, outside the simulator, and a paused director could close what was opened. |
| The table names a phase, and each bucket logs its step and reports it | Chosen. It is how the fence works. A step is in the bucket's state, so splits, moves and restarts carry it, and a bucket's steps only go forward. |

Each step ends its tenure, as a split does. So no read that began before it is answered after it, and nothing in memory needs a recheck.

The control group adds up the reports as a set of hash ranges, not of bucket numbers. That needs no hook where splits are recorded.

A bucket closes only once it has no lock and no key. A commit that is under way may finish, and then refuses the restore. The command looks for a key
first, or a mistaken `restore` would close a cluster in use for a moment.

## One timestamp

I first gave each bucket its own, taken as it closed. But a snapshot between two of them could have been told "absent" by the later bucket and then
"present" by the earlier. So one timestamp is taken after all have closed, and after every deposed leader's lease. It is the commit of every key, and the
*horizon* below which the buckets answer "too old". A page that comes twice then changes nothing, so loads need no check and no order.

Two timestamps are taken, since the versions' start must be no transaction's: `outcome` and recovery both search the rows by start.

Dropping the rows of an abandoned restore also drops rollback markers, which a closed bucket must still write, or locks elsewhere would never be
resolved. A late prewrite would then pass. So dropping the rows raises the horizon above all that they held.

## Progress

| option | verdict |
|---|---|
| In each bucket, as a cursor for each file | The bucket itself would prove that it is whole. But a format 1 file covers all buckets, and a new carrier would have to ask every one. |
| A bit for each file, in the job's record | Chosen. It is 20 KB at the user's size, so the table's deltas leave it out, and only the control group's answers have it. |

The price is that a recovery can take pages from a bucket whose files count as done. A bucket that was rebuilt after the restore's timestamp says so,
and the job starts over with a new *round*. If other buckets have opened by then, that one awaits a refill. A file that fails its checksum while it is
loaded starts the job over too, so that the backup is checked again.

The record, its carrier and its rounds (`Jobs`, `Carrier`) know nothing of restores (`RestorePhases`, `RestoreWork`).

## Running the command again

It must exit 0 if its job ended while it was dead. But somebody who restores, writes, and restores again wants the old keys back, and must not be told
that all is well. So the job records whether a command has reported its end. After that, a repeat is refused if any bucket has a newer version.

## Speed

Twenty virtual machines of 2 cores with 4 GiB nodes, joined by tunnels that use the same cores. The backup was generated in the shape of `crawl`'s:
32 million keys, 11,220 MiB, 256 files, with a copy on each machine's disk. Times include the check and the command's start, on cold JVMs.

| | time | MB/s a node |
|---|---|---|
| 0.2.0, one run | 50.3 s | 11.7 |
| No check for each key, two runs | 58.5 s, 53.4 s | 10.1, 11.0 |

The target was 30. My guess that the check for each key was the cost was wrong: a new node's key filter answers it from memory, at this size. The
6 MB/s that 0.2.0 had shown was from one S3 server. While all nodes were loading, both ran at about 20 MB/s a node, with 50 to 80 s of CPU on each node
from its start, a third of that in the kernel.

| one node's samples | share |
|---|---|
| Compiling, since the run is short | 24% |
| Writing the rows: the stage, the cache, the value log | 18% |
| The node's loop: sockets, decoding, the log | 16% |
| RocksDB: the drain, flushes and compactions | 18% |
| Reading and checking the files, and sending pages | 8% |

No part is large. Each key is written three times through the path of ordinary commits, and that path is the cost. To reach 30, each replica would have
to read the file itself and ingest it as a table file and a value file, with only a checksum in the log.

Three smaller things were found. None has been timed on separate machines.

- Keys that share a commit timestamp each met the row writer's bound for repeated versions, and so paid a lookup after all. A version at the bound can hide
  no later one, and is now written without. The runs above have this.
- The balancer moved 11 to 19 replicas during the runs, on sizes that showed only which files had come first. It now waits for the end.
- A page is decoded into an object for each key, and encoded again, four times on its way to the log. It was about 5% of the samples, but [ending it gained nothing](restore-speed.md#tried).

## Loading only verified bytes

A file's checksum is known only at its end. So a file that was sound at the check, wrong when loaded and sound again at the next try could leave a key
that the backup does not have, if its first reader died before the end.

| option | verdict |
|---|---|
| A checksum for each page in the file | It would cost no reading, but formats 1 and 2 have none. |
| Verify a copy in memory or on the disk, and load that | A file has no bound on its size. |
| Start over whenever a reader dies | One dead node would cost the whole restore. |
| The loader reads the file twice | Chosen. The first pass checks the SHA-256 and notes a CRC-32C for each 128 KiB. The second parses those only once it has that CRC. |

A restore thus reads each file three times, and not twice. The times above are from before this. [restore-speed.md](restore-speed.md) has its cost.

## Two gaps that later seeds found

- **Seed 211213.** A bucket's only survivor had been cut off before a restore began, and the restore had ended before the recovery. Only a running restore spoiled such a
  bucket, so this one opened empty beside the restored ones. The loss was within the period in doubt, but a restore is to be whole. A rebuilt bucket that never took a finished restore's steps now awaits its data.
- **Seed 203166.** An abandoned restore cleared a bucket and raised its horizon. A transaction that had begun just before locked a key in another bucket, and its primary's answered
  "too old" for ever. No lock outlives a restore's closing, so a lock that is held later belongs to no commit that was cleared, and can be rolled back.

## The rules in detail, at 0.5.0

| phase | |
|---|---|
| Closing | Each bucket stops serving, lets the commits that are under way end, and makes sure that it has no key. If one has, all serve again, and nothing is restored. |
| Loading | The nodes check every file, and then send pages of keys to the buckets' leaders. The files of a chain are merged on the way, so each key is loaded once. A page is one log entry, with no lock and no check for each key. |
| Opening | Each bucket serves again. From here on the restore can't be abandoned. |
| Undoing | After `--abandon`, each bucket drops what it was sent and serves again. The observers that the restore defined are dropped. |

Each bucket's leader logs its step (closed, opened or released) as the last entry of its tenure, and reports it. The job goes on when the reports cover its hash ranges.
The keys' one timestamp is taken once all buckets are closed and all earlier leases are over. It becomes each bucket's *horizon*, below which it answers "too old".

| if | then |
|---|---|
| The job is done already | It exits 0, and says that it loaded nothing now. But if a command has reported that end and the cluster has been written to since, it is refused as not empty. |
| A file turns out to have changed since its check, or `recover` rebuilds a bucket meanwhile | The job drops all that it has loaded, and starts over. |
