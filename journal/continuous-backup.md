# Continuous backup

## The problem

Three minutes after one site was deleted, `rewind` said "too old", and getting 1,720 keys back took a second cluster of the full size. [Incremental backups](incremental-backup.md) each minute were no answer:
a command had to run them, a chain ended at 100 links, and no link could ever be removed. Only the chosen options below were built. The figures for the others are arithmetic.

## What to merge

| option | verdict |
|---|---|
| Fold the oldest links into the full copy whenever the chain is full | 40 TB written every 100 minutes, and no point older than that. |
| Fold a hundredth of the hash ranges each minute | The same bytes, evenly. |
| Merge neighbours and remove them, so that old points thin out | Least space. But yesterday's mistake could be undone only to within hours. |
| Keep each point's link, and add links that span 16, 256, 4,096 points | Chosen. A week of minutes has chains of up to 48 links, or 60 until a month's fold, and a change is written four times. With 8 it would be five times, and with 32 three times but over 70 links. |

The full copy is folded only with links of dropped points, once those are half of its size. So a fold writes at most three bytes for each that it takes in. It is also folded after 30 days, or a quiet cluster's deleted keys would never leave.

Merges of points' own links have a thread to themselves, since a fold may take an hour. A fold takes none of those links: a small merge that passed over its end would have made the hour's work useless.

**Notifications.** A file has them after its keys. A merge that divides one file among several would have closed all but the last by then. I first meant to buffer them, without a bound. But each kept point has its own link
anyway, so a chain always begins with that, and merged links need none. They have format 4, so that no release restores one by itself.

**Files.** One for each bucket and minute would be 115 million a day with 80,000 buckets. A point has one for each process, or for each 16 MiB at the last point's rate. If a merged link kept its inputs' ranges, its files would
grow to gigabytes, and a restore reads a file once for each part that it covers. If each smaller file were a task, the merge would read its inputs 16 times. So one task reads a range once, and writes several files.

## Who may remove what

My first design had no catalog: a marker file for each link, readers that take the shortest path, and the removal of whatever no path needs. It survives crashes, but not a paused director. One merges a to c, and the other
0 to b, between them. The first sees only its own link, and removes b to c. The second sees both, prefers the path through b, and removes a to c. So there is one catalog, and a change claims the next version's file.
A name is free again once old versions are removed, so writers and readers both list afterwards, and discard a version that is eight behind.

The control group could have held the catalog. But the place must be readable when the cluster is gone.

| to protect a reader | verdict |
|---|---|
| A hold in the source cluster | A restore runs in another cluster, and an export in none. |
| Only a delay before removal | Any length is too short for some restore, and costs that much space always. It stays for readers that can't write. |
| A mark with its time of expiry | A laptop's clock would decide. |
| A mark that the reader keeps writing anew, and the director times itself | Chosen. |

A mark keeps the point as well as the files, since a restore's next carrier opens the point again. It may then get another chain. The checkpoint has a bit for each file of the largest link, and after a fold those bits would have
stood for other ranges: keys would have been left out in silence. The checkpoint now names its link, and a point's identity has no checksum of files that a merge replaces.

## The position

It is a [feed](feeds.md). A chain's holds would have cost six orders a point, each a change of the table for all nodes, and a failed point would have held up all clean-up for 30 minutes. A feed costs one acknowledgement,
ends by itself at a recovery, and gives way on full disks. Only a full copy and [a slow point](bugs/rolling-restart-starves-points.md) still take a hold.

Points are dropped by the time that most machines report, and never counted from later than the newest point. Otherwise one oracle with a wrong clock, or a week's outage, would have dropped them all. The place remembers `--keep`,
because a second command without it would have cut 30 days to the default 7.

## Checks

The seeds have no archive. `PointFaultsTest` runs the real catalog, merges, pruning and readers on files in memory. Before each change of a file it copies them all, compares every point with a model, lets a new director finish, and
looks for litter. It also pauses a director, or a reader, at any step while another director works. `ContinuousBackupFaultsTest` has the control group's side in the simulator.

Eight bugs were made by hand, and the tests caught each. Five are kept as plants.

Drills on real processes, each once, compared the SHA-256 of exports:

| drill | result |
|---|---|
| TLS and SeaweedFS, a point a second, `--keep 20s`, six minutes | Two levels of merges and a fold. The folders were as many as the catalog's. No log had a key. A reader with read-only keys got its warning and the same bytes. |
| The carrier is killed after 3 of 32 files of the first copy | Another finished that same copy. |
| A restore's only node is killed for 45 s, with `--keep 30s` | Its point stayed. A command without `--to` joined, and the keys were the same. |
| A lost bucket is refilled from the place | A full copy followed by itself. |
| A file is damaged | `status` named it at the next merge, and an export left no file. After `feed drop` the newest point was whole. |
| Nodes of 0.4.0 | `--continuous` and `--to` are refused. |

The first drill left a draft of a full copy behind. `--stop` drops the feed, and a carrier that had yet to hear of the stop took that for a lost feed. It now asks first. No test has that race.

## Measured

Nodes, server and command shared two cores of a machine at a load of about 80, so these are upper bounds, from single runs. The data is `crawl`'s. Times leave out the command's start.

| | 3,001 keys | 1.5 million keys, 877 MiB |
|---|--:|--:|
| `export --from-backup`, from a folder | 0.2 s | 10.0 and 9.3 s, into `sha256sum` |
| The same for a prefix that no row has | | 1.4 s |
| The same for one part of eight | | 0.8 s |
| The first copy, from its carrier's death on | | 36 s |
| `restore --to` into one node, from its restart on | | 22 s |
| Points, at `--every 1s` with no writes | one a second | one a second |

An export first went part by part as a restore does, and so fetched each file of a coarse link once for each part that it covers: 13 s for 7 MiB on S3, and 12.0 and 11.5 s for the large folder. It now passes over each link once.
That was not timed on S3 again. A restore still reads so, which is why files are kept near 16 MiB. No merge or fold of over 10 MiB was timed, nor what the job costs a cluster at its peak.

## Open

- A fold starts over if its carrier dies or a point fails.
- Each point lists all pending notifications from the cluster, though it [stores only how they have changed](bugs/backlog-fills-place.md).
- Nothing reads the full copy between folds. Only `restore --check` finds damage there.

## The rules in detail, at 0.5.0

The nodes merge the points' changes within the place, without reading the cluster, so a restore reads a few dozen pieces at most. The place holds a full copy, the changes of all kept points, and those again for each sixteenfold of their number: up to four times in all by default.
The full copy is written anew once the changes of dropped points reach half of its size, or span 30 days. Leave room for those changes and for two full copies. A deleted key stays in the place until then.

A restore or an export leaves a mark in the place, and its point and files stay until it ends, or for 30 minutes after it has died. A reader that may not write gets a warning. Its files stay for six hours after their point is dropped, or for the `--keep` time if that is less.
