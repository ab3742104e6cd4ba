# Ordered rows: an index of names on each node, and not in transactions

A model that tried 0.6.0 as a crawl database needed 3.6 core-seconds to list one site's 40 pages among 4.2 million keys, and 7.6 to delete them. Rows are hashed, so both passed every key.

## Who keeps the order

| option | why not, or why |
|---|---|
| Store such tables by range | A site that is being crawled is one hot bucket, and LH* can't address it. |
| An index that transactions keep, as the recipe `Index` does | Each insert takes another lock, and no transaction knows whether it deletes a row's last column. |
| A sorted index for each bucket | A split would have to copy it, where now it copies nothing. A scan would seek once for each bucket. |
| **A sorted index for each node** | It follows from the rows. So splits, moves, restores, standbys and recoveries know nothing of it, and it is in no log, snapshot or backup. |

## The index

It may have too many names, but never too few. A scan then reads the real rows, at its snapshot.

- **Where.** In RocksDB's family of notes, above every position. A family of its own would have changed the folder of every node, also of those with no ordered table. Damage in the state's family costs a whole folder.
- **Adding.** A name goes into a small sorted set before its version is staged, and into RocksDB before that stage is drained. To derive names in the drain alone would be cheaper, but each scan would then force a drain of up to 192 MiB. Keys of other tables cost a look at one or two bytes.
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

## Limits

- Each page does a little for every bucket: a mark and a confirmation on its leader, and a step in the client's or the coordinator's plan. It has not been timed with hundreds of thousands of buckets.
- With values of megabytes on hundreds of nodes, each node sends one for each page, and the client lets most go.
- The simulator's rows compute their names, so it tests the protocol. `NameIndexTest` tests the index on RocksDB.
