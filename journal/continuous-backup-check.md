# A check of continuous backup

A model that wrote none of [continuous backup](continuous-backup.md) read its code and tried it on real processes. It saw no lost key and no wrong answer, and fixed three bugs:

- [One node ran several tries of a job at once](bugs/tries-run-side-by-side.md).
- [A full place kept the folders that it no longer needed](bugs/full-place-keeps-retired-folders.md).
- [A client could force a full copy](bugs/client-moves-backup-feed.md).

## Points against a record

Three Python threads committed 20 keys at a time, a quarter of them deletions, with random values from empty to 24 kB, and rarely 4 MiB. They recorded each commit's timestamp and each value's CRC.
Two nodes had two loops, and the third had 512 MiB. The retention time was 20 s, and the backup went to a folder with `--every 1s --keep 25s`. An observer had no worker, so its notifications stayed pending.

| | before the fixes, 3 minutes | with the last two, 5 minutes |
|---|--:|--:|
| commits | 2,227 | 1,315 |
| buckets | 3 to 32 | 3 to 32 |
| nodes killed | 4 | 5 |
| merges, and the largest | 2, 48 MB | 14, over 15 MB |
| folds, and the last one | 1, 46 MB | 7, 42 MB |
| exports under load that matched | 4 of 4 | 16 of 16 |
| points kept at the end that matched | 19 of 19 | 28 of 28 |
| keys after `restore --to` into one node, all matching | 3,923 | 3,928 |
| its pending notifications, as many as recorded | 1,738 | 1,745 |

A fold ended while the second restore's command ran. Each time, the place ended with as many folders as its catalog named.
The first run overloaded its four shared cores, and some points took over 10 s, so the second wrote more slowly.

## Recovery

With TLS and one replica, two of four buckets were lost, given up, and refilled from the running backup's place. No point came while they were missing, and the next was a full copy. All 28 points had the same 1,000 keys as the cluster.

## Python, from the manual

These ran on the first restored node, with threads and no faults.

| | result |
|---|---|
| An observer that raises now and then | It committed once for each of the 1,738 restored notifications, and for no other row. |
| `DueQueue`, six workers that drop some claims and outstay others | Each of 200 items was finished once. 20 late finishes got `LeaseLostError`. |
| Four transactions that add to a row if its listing is empty | Write skew in 20 of 20 rows by default, and in none if serializable. |

## Not tried

S3, a real full disk, paused nodes, merges of merged links other than folds, a lost control group, and asyncio.

Two more bugs came from reading alone, and were fixed later. Dropping a point [needed room for a catalog](bugs/full-place-keeps-points.md). And a node [unpacked the whole catalog](bugs/catalog-fills-heap.md) in its heap several times for each point:
at over 100 bytes a link, `--every 1s` with the default `--keep` makes that over 60 MB.
