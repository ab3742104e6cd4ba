# Ordered rows: an index of names on each node, and not in transactions

A model that tried 0.6.0 as a crawl database needed 3.6 core-seconds to list one site's 40 pages among 4.2 million keys, and 7.6 to delete them. Rows are hashed, so both passed every key.

## Who keeps the order

| option | why not, or why |
|---|---|
| Store such tables by range | A site that is being crawled is one hot bucket, and LH* can't address it. |
| An index that transactions keep, as the recipe `Index` does | [Slower](#the-two-indexes-side-by-side). Each insert takes another lock, and no transaction knows whether it deletes a row's last column. |
| A sorted index for each bucket | A split would have to copy it, where now it copies nothing. A scan would seek once for each bucket. |
| **A sorted index for each node** | It follows from the rows. So splits, moves, restores, standbys and recoveries know nothing of it, and it is in no log, snapshot or backup. |

## The index

It may have too many names, but never too few. A scan then reads the real rows, at its snapshot.

- **Where.** In RocksDB's family of notes, above every position. A family of its own would have changed the folder of every node, also of those with no ordered table. Damage in the state's family costs a whole folder.
- **Adding.** A name goes into a small sorted set before its version is staged, and into RocksDB before that stage is drained. To derive names in the drain alone would be cheaper, but each scan would then force a drain of up to 192 MiB. Keys of other tables cost a look at one or two bytes.
- **Rows that are written again** would add their names each time, which cost a crawl 13% of its rate. `KnownNames` remembers the latest by a seeded hash.
- **Removing.** Whatever may take a row's last key leaves a durable *doubt*: the collection of a deletion, a clear, a mend. `NameTidying` searches only doubted rows. A search for every name would take a disk read for each row, every day.
- **Erasing.** After a removal the index is compacted within half of the time for erasure, or sooner if a quarter of it is dead.
- **Damage.** The first plan made all of a node's rows a hole, so that mending would write them again. But with one replica that would give up sound data for the sake of derived data. So the index is rebuilt from the rows.

## A scan

It is an ordinary keyed request, which names the positions that it wants. The key's leader serves all those of its own buckets, and returns the rest in groups by their likely leaders.
So routing, retries, loops and rights needed no new path, and a client without a table, such as a coordinator, still asks each node once. The client checks that the answers tile what it asked for.

Each bucket takes its share as a plain scan: a read mark, its lease or a round, and a wait for the locks in the range. After that wait an inserted row is in the index, so locked rows need no counting.
The mark is one of its own, which only keys of ordered tables heed. With the usual one, each scan would have sent every commit in flight back for a new timestamp.

A page is merged up to the lowest place at which a node's answer ends, and the next begins there. Nodes give 1.25 times their share, so about a fifth is read twice. In return neither a node nor a coordinator keeps a cursor.
A page that ends inside a row is followed by one for that row alone. Otherwise 600 nodes would repeat their work for each page of one wide row.

## Sweeps

A sweep goes through a bucket by position, and the index by name. So a leader gathers the positions under the prefix once for each sweep and bucket, and reads only those.
That passes the prefix's names of all the node's replicas, so it gives up once it has done as much work as a pass over the bucket would be. A deletion thus costs the less of the two, at most twice.

Deleting 40 pages then still took 1.4 s, nearly all in seven waits for a report. While such a sweep runs, a node now reports at once when it has stored a table or done its part, which brought that to 0.8 s.
The three waits that are left are for the next table. To push that would save about 0.5 s more, and was not tried.

## The two indexes side by side

`ordered-rows.sh indexes` inserted 80,000 new rows of five columns, one in each commit, three times in turn. The servers were three nodes on six cores of an otherwise idle AMD EPYC. This was before `KnownNames`, which new rows don't gain from.

| | seconds | server CPU for a commit, µs | list a site: median, p99 |
|---|---|---|---|
| No index | 3.8, 3.4, 3.4 | 204, 162, 159 | |
| Kept by the nodes | 3.8, 3.7, 3.7 | 208, 201, 204 | 1.9, 7.5 ms |
| Kept by transactions: `Index`, and then a get for each key | 4.4, 4.3, 4.2 | 239, 227, 302 | 1.9, 5.8 ms |

They list alike, and the nodes' index takes about a third as much time from inserts. But it won mainly by what the other can't do:

- A transaction can't remove a name without conflicting with every writer of the row. So it needs an entry for each column, or leaves names behind, as the tried `Index` did after a sweep.
- Sweeps, rewinds, imports, refills and a recovery's lost writes would each have to keep it right.
- A site's names are in a few rows, which are hot while it is crawled. A range across sites has no row at all.

The other keeps one advantage: its lookup asks a fixed number of buckets, and not every node. So the recipe stays.

## Measurements

`ordered-rows.sh sizes`, on the same machine, with three replicas and data that fits in memory. A site is 40 rows of five columns, and every answer was checked.

| | 1 million keys | 10 million |
|---|---|---|
| List a site, with a new snapshot: median, p99 of 1,000 | 2.1, 5.9 ms | 2.0, 6.1 ms |
| The same beside 128 threads that insert | | 2.4, 5.1 ms |
| Delete it by a sweep: median, most of 6 | 820, 962 ms | 804, 899 ms |
| Delete it in one transaction that scans | 30, 131 ms | 17, 95 ms |
| Scan a table of 200 keys beside those, once, from a new JVM | | 23 ms, and 3.6 s in hash order |

100 million keys were not tried. To scan all of a table of 595,000 keys took 2.8 s in order and 0.9 s in hash order, once, on a busy machine.

`ordered-rows.sh crawl` gave 18,105 and 17,285 commits a second in the default table, at 293 and 309 µs of server CPU. In an ordered one it gave 15,420 at 363 µs, in one run and before `KnownNames`. The goal was within 10%.
With `KnownNames` it has run only on a busy machine, where runs differed too much to show a cost or its absence.

## Checks

With 600 simulated nodes and 2,400 buckets, a scan took 600 requests: `OrderedScanFaultsTest` with `-Dnodes=600`.
150 random runs with ordered tables passed, in which the history checker judged 70,000 scanned keys. Each of the planted bugs `ordered-*` has a scripted test.
Of 30 runs with a standby, 29 passed. In seed 1750000000009 the standby had rot and a recovery, and was left with keys that no replica has. That is [a known limit of standbys](bugs/unfixed-seeds.md), and not of ordered tables.

A model that had not written it tested it on real nodes with TLS. Python's scans and counts agreed with a sorted list in 304 random queries over odd names, of up to 8 KiB. Scans in order agreed with those in hash order at 834 snapshots, beside writes, splits, sweeps, pauses, a new node and ten kills.
A restore and the gateway's pages gave the same rows too. It found bugs in [leading](bugs/lost-names-stop-ordered-scans.md) and [restarting](bugs/rebuilt-names-forgotten.md) after damage, in [erasure's deadline](bugs/erasure-of-names-misreported.md), and in [resuming](bugs/ordered-scan-resumed-by-hash.md). It did not fill a disk.

## Limits

- A scan reads each deleted row until its name is removed. On a crowded machine the first key behind 100,000 of them took 2.4 to 3.8 s, and 0.1 s a minute later.
- A sweep counts its work in names, whatever their length. With 6,000 names of 8 KiB and 750 tiny buckets, a deletion took 47 s on that machine, probably since each bucket passed them all.
- Each page does a little for every bucket: a mark and a confirmation on its leader, and a step in the client's or the coordinator's plan. It has not been timed with hundreds of thousands of buckets.
- With values of megabytes on hundreds of nodes, each node sends one for each page, and the client lets most go.
- The simulator's rows compute their names, so it tests the protocol. `NameIndexTest` tests the index on RocksDB.
