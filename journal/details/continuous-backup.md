# Continuous backup: details

Passages that [the manual's page](../../docs/continuous-backup.md) leaves out or says more briefly, as of `30fd3a53`.

```sh
lhstore backup s3://backups/live --continuous   # starts the job, and returns
lhstore status                                  # the newest point's age, and the last error
lhstore backup s3://backups/live --list         # the points
lhstore backup --stop                           # they stay
```

| option | default | |
|---|---|---|
| `--keep TIME` | `7d` | How far back you can go. Older points are dropped, but none while no new ones come. |

Run the command again to change either; the other stays. In Java, use `store.admin().continuousBackup()`.

A cluster has one such job. Its place is an `s3://` or `file:///` URL that is empty, or has this cluster's earlier points. Every client can see the URL, and only the nodes have the [S3 keys](../../docs/backup.md#s3), which must also allow deleting.

## Undo a mistake

Keys that were added since then stay, unless you [`delete`](../../docs/sweeps.md) the prefix first. `export --from-backup` and `--list` work on any backup and need no cluster, so give the command the S3 keys.
Rows are stored by hash, so an export reads the whole backup even for a prefix. Share that among machines with `--part I/N`, and give all the same point's timestamp as `--at`.

`--to` and `--at` take the last point at or before a time, a timestamp, or so long ago (`10m`). The default is the newest point, also for `recover --backup`. To join a restore that is under way, leave `--to` out.

## Space

The nodes merge the points' changes within the place, without reading the cluster, so a restore reads a few dozen pieces at most. The place holds a full copy, the changes of all kept points, and those again for each sixteenfold of their number: up to four times in all by default.
The full copy is written anew once the changes of dropped points reach half of its size, or span 30 days. Leave room for those changes and for two full copies. A deleted key stays in the place until then.

A restore or an export leaves a mark in the place, and its point and files stay until it ends, or for 30 minutes after it has died. A reader that may not write gets a warning. Its files stay for six hours after their point is dropped, or for the `--keep` time if that is less.

## When something fails

| if | then |
|---|---|
| A node dies | The others go on. They resume a full copy, and begin any other point or merge again. |
| The place or a bucket can't be reached | The job keeps trying. `status` gives the reason, and the [alerts](../../docs/monitoring.md) `LhstoreBackupBehind` and `LhstoreBackupFailing` fire. The next point has all that changed meanwhile. |
| The job's [feed](../../docs/feeds.md), `backup:ID`, ends or is acknowledged by an administrator | The next point is a full copy. The feed ends after 7 days without a point, sooner on nearly full disks, and with a recovery or a restore. |
| You start it again after `--stop` | The next point is a full copy, unless the cluster still has the changes since the last one. |
| A merge or `restore --check` finds a damaged file | The points that need it can't be restored. Run `feed drop backup:ID`, so that later ones don't. |

The [disk format](../../docs/internals/disk-format.md#backup-files) describes the files.
