# A backward listing gives overwritten values

**Group.** A library or the system did something unexpected.

**Found by** a model tester, under mixed load on real nodes, with no fault.

**How it showed.** A backward listing in a new snapshot gave values that had been overwritten 59 commits before, and deleted columns. A `get` in the same snapshot was right.

**Cause.** RocksDB expects a key's later stamp to have the later sequence number. Erasure breaks that: pruning, long burials and the lift of far commits all write under old stamps.
An iterator that goes backwards passes a key's entries oldest first, and stops at the first that was written after its opening. It then gives the version under that entry.
It takes an iterator that is open during such a write, and that has yet to pass an entry of the memtable.

**Fix.** `StampOrder` counts those batches. Each backward step runs while none is being written, and opens a new iterator if there has been one since the last step.
`ArchitectureTest` lets no other class go backwards.

| other option | against it |
|---|---|
| A lock that a listing holds for its whole page, and erasure for its whole step | A reviewer tried it, and it cured the scripts. But a step that waits for room on a full disk would stop all backward listings, and with them the reading threads. |
| Look each key up again | It does not bring back [keys that the iterator has left out](backward-listing-omits-columns.md). |
| No pruning | Deleted values would outlast erasure's deadline again. |

**Tests.** `ReadsBesideErasureTest` runs each piece of erasure from within a listing. Its four backward cases fail without the fix, that of the lift too, which had only been reasoned.
My first form of it passed without the fix, since the rows were all flushed and the iterator had left the memtable already.

**Cost.** A shared lock for each key of a backward listing, and a new iterator after each batch of erasure. Not timed.
