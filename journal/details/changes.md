# Changes: details

Passages that [the manual's page](../../docs/changes.md) leaves out or says more briefly, as of `30fd3a53`.

```
$ from=$(lhstore hold create reader --for 1d --deletions-only)
$ lhstore put example.org/ score 7 && lhstore delete example.net/ score
$ lhstore changes --from $from
{"row":"example.net/","column":"score","deleted":true}
{"row":"example.org/","column":"score","value":"7"}
2 changed, complete up to timestamp 1886535791312044032, cursor 1886535791312044032@5f1c9a07d2e4b683
```

The lines are [`export`'s](../../docs/commands.md), and a deleted key has `"deleted":true` in place of a value. The last line goes to standard error. Its *cursor* is the
next run's `--from`: the timestamp, and which cluster's history it is in.

- The earlier snapshot with these changes is exactly the later one, through any splits, moves and failovers.
- Each key comes once, as the later snapshot has it. The values in between are not given.
- A key counts as changed even if it was written with the same value, or deleted when it was absent.

| option | meaning |
|---|---|
| `--from TS` | The earlier snapshot: a cursor, a timestamp, how long ago (`10m`), or a time (`2027-01-07T09:00:00Z`). `0` stands for an empty store, and gives every key. |
| `--to TS` | The later snapshot, in the same forms. The default is now. |
| `--part I/N`, `--row-prefix P`, `--column-prefix P`, `--after-row`, `--after-column`, `--skip-unavailable` | [As for a scan](../../docs/commands.md#scans-in-parts-and-holds). Give `--to` as well if parts should add up, or to go on after a key. A list with gaps ends with no cursor. |

## Following

```
$ lhstore changes --from 0 --follow --column-prefix score
{"row":"example.org/","column":"score","value":"7"}
{"complete":"1886535791312044032","cursor":"1886535791312044032@5f1c9a07d2e4b683"}
{"complete":"1886535791417950208","cursor":"1886535791417950208@5f1c9a07d2e4b683"}
{"row":"example.org/","column":"score","value":"8"}
{"complete":"1886535791628713984","cursor":"1886535791628713984@5f1c9a07d2e4b683"}
```

`--follow` works in rounds. Each gives the changes since the one before, and ends with a `complete` line: the lines so far add up to the snapshot at that
timestamp. Save the cursor with your copy, and start again with it as `--from`. The timestamp is a string, because many readers of JSON round such large numbers.

Rounds are 50 ms apart, or up to 400 ms while nothing changes. A round asks each bucket once, so divide a large cluster among several readers with `--part`.
While a bucket has no quorum, the command waits for it and says so on standard error. If nobody reads its output, it holds back clean-up, as any open snapshot does.

## In a program

Begin with `Cursor.EMPTY`. Save a cursor with `toString()`, and read it with `Cursor.parse`.
`change.timestamp()` is the commit of the key's last write. In Python, `snapshot.changes(since)` takes an earlier snapshot's `cursor()` and gives `(row, column, value)`, with `None` for a deletion.
To follow, do this in a loop.

## How far back

The later snapshot must be readable. The earlier one needs only the records of the deletions since then. If either is gone, the answer is "too old"
(exit code 2, `SnapshotTooOldException` or `TooOldError`), and never a shorter list.

| the earlier timestamp works while | at this cost |
|---|---|
| It is within the retention time, which is 60 s unless you have changed it | None. |
| A snapshot of it is open, or a [hold](../../docs/commands.md#scans-in-parts-and-holds) keeps it | All old values stay on the disks. |
| A feed, or a hold that was created with `--deletions-only`, keeps it or an earlier timestamp | Each deleted key stays, without its value: twice its row and column, and about 80 bytes. |

So a reader that may be away for a while should use a [feed](../../docs/feeds.md).

**After a [restore](../../docs/restore.md) or a [recovery](../../docs/recovery.md), start again with an empty copy and `--from 0`.** They replace keys and leave no record of which. So cursors from before
them are too old whatever holds there are, as are those of another cluster. A running `--follow` stops by itself, and so does a program that keeps its earlier snapshot open.

Prefer cursors to bare timestamps. The nodes that a recovery gave up may issue the same timestamps for other data. So a cluster that was ever recovered accepts one only if the same
store got it since then or, except from Python, if a hold has it.

## What it costs

Each node keeps an index of the rows that it has written lately, at 8 bytes a row. So the cost follows the number of keys in the rows that changed, and not the size of the data.
One changed column makes the node pass over its whole row, except for a `--follow` that keeps up.

The index reaches back at least 9 to 36 million changed rows, for a [stage](../../docs/internals/disk-format.md#memory) of 48 to 192 MiB, and takes at most seven stages of disk. Further back, the node passes over all its keys.
Reads of more than the last few seconds share [`bulk-percent`](../../docs/settings.md) with scans and backups.

| on one machine of 32 cores | measured | how |
|---|---|---|
| The command, with 1.1% of 27 million keys (9.4 GiB) changed | 1.8 to 1.9 s. A sixteenth of the export takes 5.5 s. | Four nodes and one replica, otherwise idle. Three runs, each with over a second for the command's start. |
| The Java call, with 1% of 3.5 million keys (2 GiB) changed | 0.04 to 0.35 s, against 10.0 s for a scan | `bin/lab changes --pages 700000 --memory 2GiB`, beside other work |
| The same, once every table has been compacted | 0.50 to 0.62 s, against 9.8 s | The same run |
| A follower's lag, beside 12,000 `crawl` transactions a second | p50 95 ms, p99 164 ms, longest 206 ms | `bin/lab follow --pages 100000 --peak 24000 --seconds 30`: one run with three nodes on 10 cores, beside other work |
| A follower of 2,048 idle buckets | 0.04 cores. Three nodes use 0.34 to 0.47 cores with it, and 0.16 to 0.34 without. | Samples of 10 s, beside other work |
