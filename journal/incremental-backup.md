# Incremental backups

**Problem.** Every backup copied all the data. A backup with `--since` saves a snapshot's changes instead, with the same jobs, parts and files.

## Restoring a chain

A restore gives all keys one timestamp, so that a page may come twice and in any order ([restore-job.md](restore-job.md)). A chain must not spoil that.

| option | verdict |
|---|---|
| Load the links one after another, each at a timestamp of its own | A phase for each link in the control group, deletions in the pages, and a late page of one link to fence off from the next. A key is written once for each link that has it. |
| Read the newest link first, and remember its keys | One file is open at a time. But the memory follows the changes: 8 million keys, for a bucket of small keys that were all rewritten. |
| Merge the links' files, which are in key order | Chosen. Each key is loaded once, deleted ones never, and nothing in `core` changed. A part has a file of each link open, at about 200 KiB each. |

The open files are why a chain has at most 100 links. They also made the S3 client's pool of 50 connections too small: parts that each held some
would have waited for each other. The director keeps the manifests of all links in memory, some 250 bytes a file.

A link has a file for each bucket of its own time, so the links' ranges differ. Giving each link its parent's ranges would have spared that, but a chain
that began on a small cluster would then have been saved, for ever, by four workers. The restore's parts are the files of the link with the most keys.
A coarser link is read once for each part that it covers, and has fewer keys.

Each link has all pending notifications, and a restore takes only the last link's. They are few, and their changes can't be read from the rows.

## What makes a link

The manifest names its parent's id, timestamp and checksum, and each file's label has the parent's timestamp. So a manifest that has lost its `parent`
does not pass for a full backup, even with fresh sums.

The parent's place is a relative path between the real folders. An absolute URL breaks when the chain is copied off site. The path as it was typed breaks
with `--since latest`, as soon as that symbolic link is moved on.

A recovery takes back writes that the parent may have, and no record of changes says so. Therefore the manifest has the generation, which is compared
before and after the copying. A restore raises the buckets' horizon, and they refuse by themselves.

An incremental backup can't skip buckets. In its gaps a restore would give old values beside new ones, where a full backup's gaps are only empty.

## How a chain starts and ends

The nodes must keep the records of deletions from the first backup on, before anybody has said that a second will come.

| option | verdict |
|---|---|
| A flag on the first backup | Who forgets it finds out a day later, and pays with another full backup. |
| A hold with no end | An abandoned chain grows for ever. |
| A new full backup ends the earlier chains | One backup out of turn breaks the nightly chain. |
| Every backup leaves a hold for 8 days, which the next link takes over | Chosen. A weekly chain works with a day to spare, and an abandoned one ends by itself. |

Hourly full backups would take 192 of the cluster's 100 holds, so 32 chains are kept. The hold is taken before the backup is sealed, and the parent's is
released after that, so no crash leaves a finished link without one. The price of the default is that a user who takes only full backups keeps 8 days of
such records, unless they give `--chain-for 0`.

## Measured

Four nodes of 8 GiB with one replica, on one quiet machine of 32 cores, to a folder. The data is `crawl`'s: 27 million keys and 9,614 MiB, in the page cache. Before each
incremental backup, `crawl` changed 1.1% of the keys.

| whole command, in seconds | first | second | third |
|---|--:|--:|--:|
| Full | 25.9 | 10.6 | 10.4 |
| Incremental | 1.94 | 1.63 | 1.54 |
| Share | 7% | 15% | 15% |

The target was a tenth, and the warm runs miss it. `hold list` took 1.17 s there, so a command that does nothing misses it too: the JVM's start and the connection are most of
the time. Less that, an incremental backup took 0.4 to 0.8 s. On a busy machine, from a client that was running already, one of an empty cluster took 0.5 to 1.2 s, of which each
order for a hold was 5 to 110 ms. Sending those orders together might save a tenth of a second, and was not tried.
