# Feeds: details

Passages that [the manual's page](../../docs/feeds.md) leaves out or says more briefly, as of `30fd3a53`.

```
$ lhstore feed create search
1886535791207186432@5f1c9a07d2e4b683
$ lhstore put example.org/ score 7 && lhstore delete example.net/ score
$ lhstore changes --feed search
{"row":"example.net/","column":"score","deleted":true}
{"row":"example.org/","column":"score","value":"7"}
2 changed, complete up to timestamp 1886535791312044032, cursor 1886535791312044032@5f1c9a07d2e4b683
$ lhstore feed ack search 1886535791312044032@5f1c9a07d2e4b683 --part 1/1
$ lhstore feed list
FEED    LAG   ENDS IN  KEEPS
search  2.1s  7.0d     deletions since 1886535791312044032
```

| command | does | certificate |
|---|---|---|
| `feed create NAME [--from TS] [--limit TIME]` | Starts a feed now, or at a cursor or time that is [recent enough](../../docs/changes.md#how-far-back). With `--from 0` it first gives every key. A cluster has up to 32. | admin |
| `changes --feed NAME [--follow] [--part I/N] [--ack]` | Prints the changes. With `--ack` the output must be a file, and they are acknowledged once they are on disk: every second, with `--follow`. | client |
| `feed ack NAME CURSOR --part I/N` | Acknowledges up to that cursor, for the [part](feeds.md#parts) that you read: `1/1` is all rows. A feed never moves back. | client |
| `feed list [--json]` | Shows each feed's lag, when it ends, and what it keeps. So does `status`. | client |
| `feed drop NAME` | Forgets it. Exit 1 if there is none. | admin |

## In a program

```java
try (Feed.Batch batch = store.feed("search").part(3, 8).read()) {
    batch.changes().forEach(index::apply);
    batch.acknowledge();
}
```

```python
with store.feed("search", part=(3, 8)).read() as batch:
    for row, column, value in batch.changes():  # None for a deletion
        index.apply(row, column, value)
    batch.acknowledge()
```

To follow, do this in a loop. `lhstore.aio` has the same calls. `feed.acknowledge(cursor)` takes a `batch.cursor()` that you have saved, and `feed.position()` says where the feed is.
In Java, `store.admin().feeds()` creates, lists and drops feeds.

An acknowledgement waits for the control group's next change: about a tenth of a second, and 2 ms more for each node. A Java reader that wants shorter rounds goes on with `batch.next()`, and acknowledges now and then.

## Parts

Up to 1,024 readers share a feed, each with a [part](../../docs/commands.md#scans-in-parts-and-holds) of the rows. Each part has its own position, and the feed's lag is that of the slowest.
You can change the number of parts at any time. Give each part one reader at a time: two would both get its changes, and the slower could overwrite your copy with older values.

A reader may ask for a row or column prefix. Its acknowledgement passes over the other keys too, so readers that want different keys each need a feed.

## What a feed keeps, and when it ends

The nodes keep a [record](../../docs/changes.md#how-far-back) of each key that was deleted after the feed's position.
Deleted values are erased as usual, but the **names** of deleted rows and columns stay on the disks until the feed has passed them, ended or been dropped.

| a feed ends when | warning |
|---|---|
| Its lag reaches its limit: 7 days, or `--limit` | From half of the limit on |
| Its lag is over an hour, and for ten minutes over a third of the nodes have had less than twice `disk-reserve-bytes` free | During those ten minutes at least |
| The cluster is [recovered](../../docs/recovery.md), or keys are [restored](../../docs/restore.md) into it | None. Those take back or replace keys, and leave no record of which. |

The warning is in `status` and `feed list`, and is the [alert](../../docs/monitoring.md) `LhstoreFeedBehind`. Time is that of most machines' clocks.

A feed that has ended keeps nothing, and its readers get "too old" with the reason (exit code 2, `SnapshotTooOldException` or `TooOldError`). It never skips changes.
Drop it, create it again with `--from 0`, and start with an empty copy. A backup has no feeds.
