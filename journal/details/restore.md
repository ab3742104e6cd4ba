# Restore: details

Passages that [the manual's page](../../docs/restore.md) leaves out or says more briefly, as of `30fd3a53`.

```sh
lhstore restore s3://backups/monday    # into an empty cluster of any size
lhstore status                         # how far it is
lhstore restore --abandon              # give it up, and leave the cluster empty
```

```java
store.admin().backups().restore("s3://backups/monday");
store.admin().restores().abandon();
```

It reads from the same [places](../../docs/backup.md) that a backup writes to. `--to TIME` picks an earlier point of a [continuous backup](../../docs/continuous-backup.md), or link of a chain. Under TLS, a restore needs the admin certificate.

## What applications see

The cluster serves no key until all are there. Reads and commits wait, and fail as unavailable at their timeout, so it does no harm to start workers early. No backup can be taken meanwhile, and `status --check` fails.

The backup's observers are defined, and their notifications are pending again. The restored keys themselves notify nobody. If a [backfill](../../docs/sweeps.md) was running, the keys that it had
yet to reach are pending too. So are some that it had reached, or all of them in a backup taken with `--at`.

## When something fails

| if | then |
|---|---|
| You run the command again | It joins the job, and exits 0 once that is done. It may name another copy of the same backup, which is then read. |
| The job is done already | It exits 0, and says that it loaded nothing now. But if a command has reported that end and the cluster has been written to since, it is refused as not empty. |
| Another backup is being restored | It is refused. |
| The check finds a damaged or missing file | The job ends with nothing loaded, and the command exits 2. |
| The place or a bucket can't be reached, or a file goes missing later | The cluster stays closed and keeps trying, from one node after another. `status` gives the reason. The command exits 3 after three tries. |
| A file turns out to have changed since its check, or `recover` rebuilds a bucket meanwhile | The job drops all that it has loaded, and starts over. |
| A paused node wakes with keys still to send | The buckets refuse them. |

## Buckets that have lost their data

If a [recovery](../../docs/recovery.md) finds no copy of a bucket, that bucket *awaits its data*. It is unavailable, never empty, and `status` names its hash range.
A *refill* loads just those ranges from a backup, while the rest of the cluster serves.

| command | does |
|---|---|
| `recover --accept-loss --backup PLACE` | Refills them. It joins the last recovery, so it needs no `--lost`. |
| `recover --open-empty` | Opens them without their data. They can't be refilled after that. |
| `restore --abandon` | Ends an unfinished refill. The ranges await their data again. |

The backup must be this cluster's, or the one that it was last restored from. Format 1 names no cluster, so it passes only as the latter. A partial backup will do if it has those ranges, or with `--skip-unavailable`.

Refilled keys are as old as the backup, so a later transaction may be whole elsewhere and missing there. Snapshots from before the refill ended are "too old" in those ranges.

- The backup was taken during a `delete`, and its format is too old to say which keys that spared, or the `delete` still runs during an upgrade.
- An expiry rule was dropped in the middle of a pass over those keys.

`--allow-deleted-keys` then loads them all. Run the `delete` again afterwards.
