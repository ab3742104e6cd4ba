# Disk format: details

Passages that [the manual's page](../../docs/internals/disk-format.md) leaves out or says more briefly, as of `30fd3a53`.

## The rows

Each change gets a **stamp** from a counter of the node, which is never below the change's commit timestamp. Stamps are
RocksDB's user-defined timestamps. The **floor**, `full_history_ts_low`, follows the safe point, and compactions drop all
but a key's last version below it. If the stamps are far ahead of the time, a [pass over all versions](../far-commits.md) finds how far the floor may rise.

Compaction is leveled: each level is eight times the one above, and a job takes a few tables of at most 64 MiB. The newest tables are merged once there are 8, or 24 on a node with over 64 [stages](../../docs/internals/disk-format.md#memory) of tables. A range is
also compacted on its own once the floor has passed its removal, as after a move. So is a row that has gathered 2,048
deletions, and all tables in turn once deletions add up to a quarter of what is left, or to anything on a full disk.

Levels and tables shrink with the free space, so that a job takes about a quarter of it at most. A job that still does not fit,
as after another program has taken the room, is stopped and done in pieces. Those need about 170 MiB free, beyond one [stage](../../docs/internals/disk-format.md#memory).

## Value files

The positions are divided into **shards** by halving, as buckets are, until each holds at most a 128th of the node's large
values, but between 16 and 256 MiB. Each shard appends to a file of its own, and a file holds keys of one range only.

A file is synced before any row that points into it can be flushed. A start removes bytes beyond its listed length, and files that are
not listed. The cleaner takes the range with the most garbage, passes over that range's keys to find the
values that are still their key's newest, writes those again, and retires the files. A file is freed when the floor has
passed its retirement. At a start, any other listed file that is missing or short is [damaged](../../docs/internals/disk-format.md#damaged-rows).

An erased record keeps its place and its length, and has no key, and zeros for a value. Before records are written over, `blanks`
is synced with their list: a CRC-32C of the rest (4), the file's number (4), and for each record its offset (4) and length (4). A start
that finds the list erases them again.

## Damaged rows

A *hole* is a stretch of keys and a timestamp. What the node has of those keys up to that timestamp may be incomplete, so it answers no read from it.
Later writes are stored and read as usual. A hole is saved with the rows, and goes along in a snapshot only if no replica can mend it.

| damaged, beyond any parity | the hole | the file |
|---|---|---|
| A value | Its key, up to its commit. Over 2,048 in one file become one hole. | The damaged bytes become an erased record. |
| A block of a table's data or index | From the key before the block to the key after it | The block is written over with an empty one. |
| A block of a table's filter | None | The block is written over with zeros. |
| A table's footer or properties, while the node runs | None | The table is rewritten. |
| The same at a start, or a table that is missing | All of the table's keys | The table is dropped. |

A block of over 64 KiB, as long keys make, can rarely be replaced. The node then stops, and drops the table when it is started again.

To *mend* a hole, the node asks the bucket's other voters for those keys, a page at a time and at most at `snapshot-bytes-per-second`. Keys that a read waits for go first.
All their versions are replaced. A replica that is far behind can give a lost value, but not the keys of a table's block. It keeps its old rows until it has newer ones. A disk with no room for both gives them up once another replica has read its own through.
[Why](../mending.md).

## Erasure

**A value that was deleted, written over or rolled back is in no file of a running node a day after the last snapshot could read it.**
That moment is the end of the retention time, unless an open snapshot or a hold keeps it for longer. The day goes by the node's own clock, and `erase-millis` changes it, down to a minute.

| where it was | how it goes |
|---|---|
| The tables | The node goes round all positions in 18 hours, in steps that each compact one range. Under a hold or a long retention time, a step first reads its range, and marks the dead versions that compactions would keep. |
| Value files | The same step writes zeros over the range's dead values. Nothing moves, so this needs no space. |
| Checkpoints, which hold the values of locks | There is a new one at least every 6 hours, and each step compacts the old ones away. |
| The log | At least every 6 hours, and within a minute of a start, it goes on in new files and deletes the old ones. |
| `spill/` | Entries are dropped after 6 to 18 hours. A replica that still needed them gets a snapshot. The rows of a snapshot go as they are sent. |
| `damaged/` | It is deleted after 18 hours, but only once each of the node's buckets is refilled and has no hole. On a full disk it goes at once, if each is refilled or has a proven, current majority without this node. Until then, and after a recovery or a new `init`, it may be the last copy of other values, and stays until you delete it. |

A deleted key's name goes in the same way, from RocksDB's manifest too, once no hold keeps the record of its deletion. So a chain of
[incremental backups](../../docs/backup.md#incremental-backups) keeps names until its next link. A replica that is copied during a hold keeps them until that ends.

The node saves its progress. After a stop it does at once what has fallen due, and faster. A replica that was away or is copied
counts the time from when it has caught up. The rows are not erased while less than a [stage](../../docs/internals/disk-format.md#memory) is free, and a bucket without a leader keeps its log.
The metric `erasure_age_seconds` says how long ago the range that has waited longest was erased. Beyond `erase-millis`, `/health` and `status --check` fail.
They also fail once `damaged/`, or a snapshot that the node is sending, is older than that.
A node has a quarter of that time after its start to catch up.

A round reads all of a node's data and rewrites its tables, unless nothing has been written since the last. [Sizing](../../docs/sizing.md#extrapolated) has the cost.
Backups are not touched, nor are the blocks that a file system or a drive keeps of deleted files: encrypt the disk against those.

## The scrub

**A running node reads and checks all its tables and value files within a day**, or whatever `erase-millis` says. Each step of [erasure](../../docs/internals/disk-format.md#erasure) begins with that, also on an idle node.
The log, the checkpoint and the manifest are written anew at least four times in that time. What the scrub finds is mended like any other damage.

It reads 40 MiB/s during a step, a quarter of that while transactions run and it is on schedule, and more when it is late. A restart repeats only the step that was under way.
`lhstore status` names the node that is furthest behind, and `--json` and the [metrics](../../docs/monitoring.md) have each one's progress. An overdue scrub fails `/health`, as late erasure.

## Space

| part | takes |
|---|---|
| Large values | Their live size plus garbage. Garbage takes up to half of the space that would otherwise be free, beyond the reserve and one compaction, but at least an eighth of the live size, and at most the live size plus 2 GiB plus what was written within the retention time. Files that were emptied within the retention time come on top. |
| Keys and small values | About 1.15 times their size after compression, plus their history, plus the newest tables: up to 16 times the size of a [stage](../../docs/internals/disk-format.md#memory) or an eighth of the free space, whichever is less, and as much again while those are merged. |
| The log | Up to about twice what is written between two checkpoints: at most 1 GiB, or a sixteenth of the disk. |

The space of what was deleted or moved away comes back after the retention time. While the disk has room, that waits until it is a sixth of a range's
large values or a fifth of the tables. On a full disk any amount comes back, if there is [room to rewrite a table](../../docs/operations.md#when-a-disk-fills-or-hangs). A
snapshot that is held open keeps every version that was written since. [Sizing](../../docs/sizing.md) turns this into disk sizes.

A bucket's size counts only each key's newest version. It is estimated from a sample of keys. Up to 1,024 buckets a
node, the standard error for an average bucket is about 3% at most, and values larger than the sample's unit count exactly.

RocksDB's and Netty's libraries are unpacked into the temporary folder at each start, or into `ROCKSDB_SHAREDLIB_DIR` if that is set. If
programs may not run from there, or it is full, the node uses its data folder.

A [full disk](../../docs/operations.md#when-a-disk-fills-or-hangs) refuses puts while it still has its reserve. If no byte is left, as after another program has taken them,
the node's own writes wait and go on by themselves once there is room. So they do when no inode is left, or at a quota. Reads continue.
A failed sync stops the node, and so does a quota that one of RocksDB's tables meets. Start it again.

### The reserve

- Locks will take room again for their commits and for a checkpoint. That counts as taken once it is over half of the reserve.
- Deletions and rollbacks each have a share. Once it is taken, further ones wait until it is won back.
- Deletions free space by rewriting tables, for which `spare` holds the room. Beyond that, the node needs room for one flush and a table of 4 MiB.
- A full node catches up only until half of its reserve is left. If it has missed more, its buckets need their other nodes, or the room that clean-up frees meanwhile.
- It deletes each replica whose bucket has shrunk by a third meanwhile, if a majority is current without it and no hold keeps old versions, and takes a new copy later.
- A node takes several copies at once only while twice their size is free beyond the reserve.

## Memory

| part of the storage budget | takes |
|---|---|
| Two stages for recent writes, a batch, and RocksDB's memtables | Seven times a stage, which has 1/12 of the budget up to 48 MiB, or 1/18 if that is more, and at most 192 MiB or a 64th of the disk |
| The cache of newest versions | Half of the rest, and at most 4 GiB. A quarter if the rest is under 256 MiB, or the tables are ten times as large. |
| A filter over all keys | Up to 32 MiB, and nothing on a node with too many keys for it |
| The tables' indexes, at 8 bytes a block, and their filters from the newest level down | Up to 70% of what remains (`rows_index_bytes`) |
| RocksDB's block cache, for listings and old versions | The rest. Blocks have 8 KiB, or 16 to 32 keys if those are long. |

A node divides its memory when it starts. If its tables are then over 27 times the block cache, it does without the filters
of the last level, which would have to be read from the disk.

A node finds a key's newest version by those indexes, and gives the disk the reads of up to 32 keys at once. It asks RocksDB only for keys that were just written
or moved, and for damaged tables. `rows_indexed_lookups_total` and `rows_rocksdb_lookups_total` count the two ways. [Why](../own-lookups.md).

Large values are cached only by the kernel. A read that the cache or the filter can answer is made on the node's own
thread, and so is one of a value up to 16 KiB that the kernel holds, if the file system supports `RWF_NOWAIT`.

## Compatibility

| where | what |
|---|---|
| Rows and log, before format 3 | Commit markers, and some kinds of log records |
| The control group, before feature level 4 | The `Archive` of receipts and ended jobs |
| A bucket, before feature level 4 | A `SweepLedger` for each recent sweep. A sweep's tally is the deletion of an internal key of kind `C`. |
| The placement table | `Listing`s, the pieces of recoveries' long lists, and `RetiredJob`s, a copy of the archive's jobs |
| The log | `UNLOCK`, the rollback of a long key, which names only its lock |
| A standby | `COPY` commands in the log, and a `CopyProgress` in the restore step of each bucket |
| An import | `PUT` commands in the log, each a page of keys that had no locks |
| A set of observers | The version at which each was defined |
| A restore's step | Whether its bucket had served until then |

Ordinary compactions merge format 1's tables into levels, a few at a time. Its value files have no range: they count as holding all
positions, and the cleaner empties them one after another, when their garbage is due.

## Power loss

`bin/power-loss NEW_FOLDER`, as root, gives each of four nodes a file system on a loop device, and runs `chaos --load-only`
and `bench crawl` against them with small buckets, checkpoints and retention. By turns for one node and for all, it
freezes the processes and shuts their file systems down, which drops unwritten pages and the uncommitted journal. It
fails if an answer is wrong, a commit is lost, a node calls its disk damaged, or the cluster does not get healthy again.
`RUN_SECONDS`, `NODES`, `FILE_SYSTEM` and `PORT` in the environment change the run.

What has reached the device is kept. So this does not imitate a drive's own cache or a torn sector, and would not notice
a missing `fdatasync` after a direct write into an old segment. `SegmentedLogTest` covers torn writes.

## Checks and benchmarks

```sh
# More seeds of the rows against a model.
mvn -Dquick -pl storage -am test -Dtest=RowsModelTest -Dseeds=100

# The log's decoder under Jazzer, for five minutes.
mvn -Dquick -Pfuzz-log -pl storage -am test -DskipTests

# A disk that really fills. It needs root, for a file system of its own.
unshare -m sh -c 'mount -t tmpfs -o size=400m none /mnt &&
  SMALL_DISK=/mnt mvn -Dquick -pl storage -am test -Dtest=FullDiskTest'

# The CPU that the rows cost a crawl commit, and the cost of a log append. Both delete the folder afterwards.
bin/lhstore --version
java -cp build/current/lhstore.jar:storage/target/test-classes io.lhstore.storage.RowsBenchmark /tmp/rows 8 512 3
java -cp build/current/lhstore.jar:storage/target/test-classes:core/target/test-classes \
  io.lhstore.storage.log.LogBenchmark /tmp/log
```
