# One serializable transaction stopped the cluster

**Group.** Memory or size had no bound.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** A transaction made 1,000 open-ended listings of a row, and 100,000 writes to it. One node after another stopped answering, and another client's updates failed after 30 s.

**Cause.** Each listing's recheck passed all locks in its span, the transaction's own too, and 1,024 rechecks came in one turn of the node's loop. The next leader had the same locks, and got the same requests.

**Fix.** The client joins spans that overlap. For any client, old ones too, a node searches its memory in slices of 1,024 keys, and `LoopShare` allows only a few slices in a turn. [The design](../bounded-work.md).

**Test.** `BoundedWorkTest.rechecksOfARowFullOfTheirOwnLocksTakeManyShortTurns` and `OverlappingListingsTest`.
On real nodes and crowded cores the whole transaction then took 16 s, and the slowest other update 1.0 s. With 0.5.0's client it took 35 s, and the slowest other update 2.3 s.

**Cost.** A bucket with over 16,384 keys in its leader's memory keeps them in order even if nobody lists them, since sorting them all at once would be a long turn. That was not timed.
