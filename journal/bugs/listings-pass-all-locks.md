# Each listing and each recheck passed all locks of a large commit

**Group.** Work starved, or waited in a circle.

**Found by** reading `Cells.within`, and then [trying the documented limits](../independent-check-path.md).

**How it showed.** On one node with two buckets, a serializable commit of 60,000 listings and as many writes timed out. With only that cured, 500 listings at a time
just after a commit of 60,000 keys kept the node from answering anybody for about a minute.

**Cause.** Cells are kept by hash, so whoever wants those of a row copied and passed them all.

**Fix.** From 1,024 cells on, the first such search sorts them. They stay sorted until half as many are left, so small commits pay nothing.

| listings and writes, each | the commit before | after | a plain commit of the writes |
|--:|--:|--:|--:|
| 10,000 | 4.4 s | 0.7 s | 0.7 to 1.8 s |
| 60,000 | timed out at 30 s | 2.3 s | 1.7 to 2.8 s |

Those are single runs on two cores, and the one before shared them with another cluster.

**Test.** `CellTableTest` checks the answers. No test checks the cost.
