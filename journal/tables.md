# Tables: a flag that no row can set, and an id that is never used again

A model that tried 0.6.0 as a crawl database found that one space of names was a hazard: a rule for the column `content` deleted an index's terms, and an observer could not be limited to some rows.
Scans, sweeps, feeds and rights all took a row prefix already, so a table should be one too. But every byte string of up to 8 KiB is a legal row, and 0.6.0 may have stored any of them.

## The encoding

| option | why not, or why |
|---|---|
| A reserved prefix, such as `ff 'table' ff` | A stored row may have it. Refusing such rows breaks programs, and a 0.6.0 client could still write into any table, round its rights. |
| Escape the default table's rows | Changes their hashes, so all data would have to move. |
| A seed for the hash, and no id in the key | A key would not say whose it is, so a sweep or a right could not tell. |
| **The top bit of the row's length, and the id in front of the row** | A length is at most 8,192, so nodes of every release have refused that bit. No stored key has it, and no name can make it. |

`Keys.rowLength` masks the bit and counts the id, so the code that finds a key's column, row or span did not change. Each row prefix got a table's id beside it, and one function, `Keys.rowStartsWith`, compares both.
Rights are lists of prefixes that travel in requests, so there the two are one string: see `Scopes`.

**The id is left out of the hash.** A crawl that moves a page's columns into three tables would otherwise lock in three buckets where it had one. It also makes the parts of two tables' scans line up.
The price is that a row which is hot in two tables is hot in one bucket.

## The id

A counter would take 2 or 4 bytes, but a rebuilt control group could repeat it, two clusters under one authority would share it, and a tool with no cluster could not make one.
So it has 8: a byte for the kind, and a serial that is a timestamp's high bits with 12 random ones.

- Serials rise, so the catalog needs no tombstones. An unknown id below its highest serial is gone, and one above is news that this node lacks, which is answered with "retry".
- The kind is in every key. So a replica can tell, as it applies an entry and with no catalog, whether a row belongs in an ordered index, once there are such tables.

## The catalog

It is in the placement table, since every leader must check it on each read and lock. As rows it would have come into backups for free, but a lost bucket would have taken all tables along, and leaders would still have needed a copy.
Each change of the placement table carries it, hence the limit of 256 tables.

A backup or a standby reads the catalog after its snapshot. So each entry has the timestamps of its creation and its drop, and stays until no snapshot or list of changes can have its keys. `Catalog.at` then gives the snapshot's tables.
A restored cluster finishes any drop that was under way.

## Dropping

A drop is an ordinary deletion of everything in the table, so recoveries and refills repeat it as they do others. One sweep is not enough. A transaction that had its locks before the drop may commit after the sweep's timestamp, and sweeps leave such keys.
Waiting for the safe point before the only sweep would let any hold delay erasure for days. So a second sweep follows once the safe point has passed the first, and reads only the changes since. The planted bug `drop-sweeps-once` leaves it out.

## Sizes

Exact sizes would need a count for each table in each bucket, kept at every commit and divided at every split. Rows are hashed, so `status --table` reads the first part of the hash space, and scales that up.

## Cost

A key has 8 more bytes, and each read or lock searches the sorted ids. `bench crawl --table NAME --pages 100000 --clients 2000 --concurrency 384 --warm-up 17 --seconds 18` ran alternately in the default table and a named one,
each time on three new nodes that shared six cores of an AMD EPYC:

| table | commits a second | median | server CPU for a commit, median |
|---|---|--:|--:|
| default | 13,139, 14,442, 15,481, 14,526, 13,380 | 14,442 | 303 µs |
| named | 15,278, 13,653, 15,789, 15,872, 12,941 | 15,278 | 284 µs |

No cost shows. But runs differ by a tenth, so these can't prove the goal of at most 2%.

## Checks

400 random runs of the simulator passed, with 511 drops. On a real cluster that 0.6.0 had filled, with a row that imitates a table's key, 0.6.0's `scan`, `changes`, `list` and `delete` saw only the default table.

Of 90 random runs with tables and a standby, 89 passed. In seed 1500000000089 a recovered standby did not catch up in time. Its pages crept through the shelved notifications of a default-table observer, and no table's key was in those that were looked at. The seed passes once [pages skip those](bugs/scan-pages-through-notifications.md), with no other change.
That resembles the known issue with a busy row, but the cause was not established.

## Not done

- The simulator's random runs with tables have no restores, sweeps of users or lost disks. Scripted tests and tests on real processes cover some of those.
- `locks` and `observers` of 0.6.0 can fail at a table's key. Its `top` shows tables' rows as if they were the default one's.
