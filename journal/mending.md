# Damaged rows are holes, and are mended key by key

## The problem

Any failed checksum made a node set its folder aside. So [two bits on two nodes](bugs/two-bits-lose-majority.md) cost 6 of 16 buckets their majority.
On hundreds of servers, repairs read cold data all the time, and they do so just when a replica is already missing.

## One owner

The rows own a list of *holes*. A hole is a span of keys and a timestamp, *through*: up to it, versions and markers may be missing, and older ones may show in their place.
The list is saved with the rows. It knows no buckets, so a restart, a split or a move needs no code for it, and the `Clear` of a replica that leaves takes its holes along.

The timestamp is what lets a key live on. A read that finds a version above it is right, whatever was lost below. So a key with no sound copy can be written or deleted,
and its hole ends when the safe point has passed that write.

| who meets damage | what happens |
|---|---|
| A get, a scan, changes, `verify`, a backup, a listing of notifications | `HoleException`. The call gets `RETRY`, and its key is mended first. If no replica has it, `INVALID` with its name, which every client shows as a refusal. |
| A prewrite's check | The same, but `CONFLICT` if it is lost: a later transaction needs no check there. |
| A commit's or a lock's outcome | Always `RETRY`. A coordinator would take a refusal for a rollback. |
| The shelf, a restore's checks | `SharedRows` repeats the read until the hole is gone. To them it is a slow disk. |
| Applying | Its lookup salvages the table and goes on. What it may miss is below the hole's timestamp. |
| An export | It goes on past the damage, and ends with its holes. A snapshot or a recovery's search is then made again. |
| The cleaner, erasure | They have the file salvaged, and go on. |
| A compaction | The error is taken back, the table is salvaged, and RocksDB tries again. |
| A start | As a read, or the table is dropped. |

## What to fetch

None of the other options was built. They were ruled out by cases.

| option | against it |
|---|---|
| Drop the replica, and take a snapshot | Three replicas with one bad bit each have no donor. Beside a dead node, the bucket has no majority meanwhile. |
| Write the value's bytes back in place | Neat for values, and nothing for tables. A snapshot with a lost key would need the general way anyway. |
| `Clear` the positions and fill them again | A row may have gigabytes, and each page would add to the list of clears that every lookup passes. |
| A command in the bucket's log | The rows still change between the read and the entry, and two sound replicas pay for one. |
| **Replace the keys' versions, outside the log** | Chosen. A crash before the flush only brings the hole back. |

The bucket goes on during a fetch. The asker notes all changes to the span from its question on. The donor answers once it has applied as much as the asker had, and the asker waits
until it has applied as much as the donor had. The donor's rows and the noted changes are then exact. Each key that has any entry gets a tombstone first, so a key
whose lost tombstone the donor has long collected does not come back.

Two traps. A search for an old version bisects by stamps, and would jump below that tombstone: `State.MENDED` stops it. And a cache may still have the sound block, with a
tombstone that the disk has lost. So keys that look deleted get a new tombstone too.

## When a key is lost

My first plan gave a key up after one round of questions, and let snapshots carry the hole. That loses data with one bit and no dead disk: the leader copies its hole to a follower that was behind, the two go on,
and the third, which was only cut off, returns to a snapshot that clears the last copy.

So no snapshot is sent while its bucket has a hole that could still be mended. Then every majority has a voter besides the damaged one that is current and sound.
A key is lost only when each other voter says that it is damaged there too, has no rows there, or has been removed. The price is that a bucket may wait for a node that is down.

At first a voter that waited for a snapshot counted as no help too. `lhstore chaos` showed what that costs: two nodes' holes overlapped while the third was paused, and its snapshot replaced the last sound copy.
The seeds can't find that, since they rot each key on one disk only. Now that replica keeps its rows, and stays behind until an operator acts or the key is written again.

A replica that has missed a split [asks before it gives up its children's rows](bugs/snapshot-drops-childs-last-copy.md).
And any replica [keeps a copy of its old rows](bugs/snapshot-clears-before-it-arrives.md) until the new ones are in, [however full its disk](bugs/tight-disk-keeps-no-copy.md).

## A donor that is behind

One bad value on the leader, a dead node and a third that needed a snapshot stopped a bucket: the snapshot waited for the mend, and the mend for the snapshot.
A value's hole ends at that version's commit, and a key's versions come in order. So a donor that has that version has all that is missing, however far behind it is. The asker adds its own later versions.

The trap is a later deletion that the asker has collected: the old value would come back. So the asker's tables must still list the version.

A table's hole gets no such help. Nothing says which keys the block had, so the donor's silence about a key proves nothing, and its old values may be deleted ones.

## During an upgrade

A node of 0.4.0 answers no request for rows, but its own are sound. So a leader whose mend has failed hands the bucket to one. The table still prefers the damaged node, and 0.4.0 would hand straight back,
unless that node's frames say that it is strained. They now do, until it is mended or the level is 5. It is handed no other leaders meanwhile. Reads of those keys wait for the first round of questions, 4 election periods for each old voter.

## Getting RocksDB past a bad block

| option | result |
|---|---|
| Delete the table | RocksDB 11 has no call for one table, and none at all for level 0. A table there has keys of every bucket, so two such holes always overlap. Kept only for a table that does not open, by a record that we append to the manifest. |
| Copy all that is readable into a new database | The node is down for as long as that takes, and needs the room twice. Not built. |
| `paranoid_checks=false` | It would also hide failed flushes. Not built. |
| **Write an empty block of the same length in its place** | Chosen. The hole is one block wide, and the table's range tombstones stay. |

What failed on the way:

- A block of zeros passes as empty for iterators, but a `Get` then crashed the process: RocksDB leaves that iterator half made. An empty block needs a restart point, so its length must divide by four,
  or an empty hash index must fill the rest. That index exists only up to 64 KiB. [Now all up to that length get the index](rocksdb-upgrade.md), and longer ones [zeros that no `Get` meets](bugs/long-blocks-cannot-be-blanked.md).
- After a compaction has met a bad checksum, RocksDB refuses all writes. Only a listener of the C interface can take the error back. With that listener, the tests' JVM hung at its exit. It no longer does since
  a second listener detaches RocksDB's thread from the JVM.
- RocksDB parses a table's properties before it checks them. 70 flips gave "properties unsorted" with no file's name, so a start then looks for the table itself.

I flipped one bit in each of the last 3,000 bytes of a table but the format's version, once before a start and once under a running node. No read was wrong, and a mend made the rows whole each time.
About 1,450 of those bytes cost the whole table at a start. `-Dstep=1` makes `DamagedRowsTest` do that again.

## Tables repair themselves

A block's hole is wider than what was lost, so two replicas' holes could overlap, and one that was behind could not help. No exchange between replicas settles that: a key that one has and the other lacks
was either in the block, or deleted and collected.

| option | verdict |
|---|---|
| Ask the table's filter whether the key was there | Wrong for about one deleted key in a hundred. |
| Compare the table's count of entries with the candidates | A block may have several versions of one key, and tombstones. |
| A parity page for each MiB, and a checksum for each page | Built first, and still read. It takes 0.5% of the tables' room, needs no peer, and knows no format, so it also saves a table whose footer is lost. But two lost pages in a MiB are too many. |
| **Two crossed sets of parity pages** | Chosen. No two pages share both their sums, so any three can be rebuilt, and a run of 512 KiB in a table of 64 MiB. It takes 1.7% there, and 6.4% of 4 MiB. |

A thread reads each new table once, from the page cache. Tables that have none at a start get theirs at 32 MiB a second at most. Neither cost was timed.
The trap is a parity that outlasts a blanked block: it would bring back keys that a mend has left deleted. So it is deleted first, durably.

## Measured

All on a machine that others kept overloaded.

**Real tables.** Five nodes with 300,000 small keys, one of them killed, and about 25 bits flipped in the 45 MiB of tables of each of the others. Reads mended 46 pages of 150 KB on average.
Then an export stopped at a key that it named, with nine holes left on three nodes. I take those for overlaps between the two live replicas, but did not compare their bounds.
With the fifth node back, a backup took 8 s, the export equalled the one from before, `verify` found nothing, and no node had lost its folder.

**Real tables with parities.** Three nodes with 100,000 keys, one of them killed, and 91 bits flipped at equal offsets in the tables of the other two. An export gave 100,000 keys, and all 91 were repaired with no hole. One run.
An earlier try also flipped several bits in a table of each node's own state, which has [the small parity](damaged-logs.md). Both set their folders aside.

**Real values, behind splits.** Three nodes; one was killed while one bucket became four, and the same 12 values were flipped on both others. With the third back, the cluster was healthy within 14 s,
and after a restart its 1,512 keys equalled the imported ones. Before old replicas gave values, it was still waiting after 71 s. One run of each.

**Seeds.** Of 1,000, 99 rot rows: 29 beside a destroyed machine, and 24 during a move. None fails. Seeds 10, 26 and 277 caught `hole-reads-as-whole`, `mend-forgets-commits` and `mend-from-stale-replica`.

**The commit path** gains one test for a watcher with each change, and a read two looks at an empty list. `RowsBenchmark 40 512 2`, second period, in microseconds of CPU a commit, by turns:

| | in all | in writes | in reads |
|---|---|---|---|
| 0.4.0 | 103, 83, 121 | 31.7, 30.9, 32.9 | 6.9, 8.7, 7.4 |
| with holes, and the other changes of that day | 109, 79, 89 | 33.4, 31.9, 35.6 | 8.0, 7.4, 7.9 |

Writes were 3 to 8% dearer in each pair. These runs are too short and too noisy to say whether that is real.

## Limits

- What follows of tables applies only to damage that is beyond the parity, or that comes before it is made.
- A hole is wider than what was lost. A block of a table in level 0 spans many keys of other tables, and two replicas' holes that overlap can't mend each other there.
  Three ways out were weighed, and none was built. The union of both is right only if no entry was in both blocks, which neither can know. Holes with a first timestamp would show that for blocks of different ages,
  but a table's stamps don't bound its commits from below. Trying each bit against the block's 32-bit checksum repairs one flip in place, but would pass about one in 100,000 otherwise damaged blocks of 4 KiB as sound, unless tables get a second checksum.
- A stretch with no sound copy stays until the cluster is restored elsewhere. Sweeps and the shelf of its bucket do not get past it, and a rewind does not get past a single lost key either, since it can't know the old value. [Other sweeps do](bugs/sweep-stops-at-lost-value.md).
- A replica that is so far behind that it needs a snapshot is no donor for a table's hole, or for over 2,048 values of one file: nothing shows that it has all that was lost. If the bucket needs it for a majority, the bucket waits. Before a recovery deletes one, [its rows are taken, and put in doubt](bugs/recovered-standby-drops-sound-copy.md).
- A key's history [travels in parts](mends-of-any-size.md), and is written in one step. It needs room on the disk twice, and the node's other writes wait for that step.
- A node of the last release does not answer, so during an upgrade a mend waits for a second new replica. Below level 5, a replica that has missed a split does not ask before it gives up its rows.
- Sectors of a table that can be neither read nor rebuilt [stop the node](bad-sectors.md), with its data kept.

## The rules in detail, at 0.5.0

| damaged, beyond any parity | the hole | the file |
|---|---|---|
| A value | Its key, up to its commit. Over 2,048 in one file become one hole. | The damaged bytes become an erased record. |
| A block of a table's data or index | From the key before the block to the key after it | The block is written over with an empty one. |
| A block of a table's filter | None | The block is written over with zeros. |
| A table's footer or properties, while the node runs | None | The table is rewritten. |
| The same at a start, or a table that is missing | All of the table's keys | The table is dropped. |

Later writes are stored and read as usual. A hole is saved with the rows, and goes along in a snapshot only if no replica can mend it.
