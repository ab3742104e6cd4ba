# Large values on a small node

## The problem

48 writers of 8 MiB each ended four of five 512 MiB nodes within two seconds. The heap is 208 MiB, and one transaction may
lock 64 MiB, so the limit on locks can't be under 72 MiB. There is room for those bytes once, and not twice.

| step | outcome |
|---|---|
| Locks were counted five times a second, and only the node that took a prewrite looked. Now a node counts after every sixteenth of the limit, includes entries not yet applied, and says in its frames when it is full, so that the leaders of its buckets wait. A leader drops its second copy of a value once the entry is applied. | Still three of five out of memory. |
| A checkpoint holds all locks, and was copied three times on its way to RocksDB. It now shares their bytes, and is copied once, off the heap. | None, in six mixes of 3 to 8 nodes, up to 400 writers and 0.5 to 8 MiB. At most 140 MiB live after a full collection. |

The wrong guess was that admission was the whole of it.

## Transactions that block each other

Eight transactions of 56 MiB then committed nothing in 20 s: each held a part of the memory and waited for the rest.

| option | outcome |
|---|---|
| Always admit the oldest | Not built: it may add 64 MiB to a full node. |
| The client marks a transaction that has sent 1 MiB, and a full node gives those a conflict unless they are the oldest | 11 commits in 24 s. But with a tiny limit drawn by the seeds, seed 847 deadlocked on small transactions, which in production takes only enough of them. |
| A full node whose oldest lock has stayed for half a second gives all younger prewrites a conflict | Won: 10 commits in 24 s, seed 847 passes, and clients need no change. |

## What is left

Waiting is not fair, so under a standing overload some writers reach their timeout: 25 of 48, at 20 s. A follower that is
behind can't hold its leaders back, since one slow node would then stop writes. A snapshot's locks are copied once when it is
installed, so a bucket that moves while it holds 64 MiB of locks might still be too much for the smallest node. Two runs with a restart and a drain under these
loads ended no node, and `FullHeapTest.aBucketMovesWithTheLargestValuesLocked` moves such a bucket between nodes of 512 MiB.

A standing load of 8 MiB values keeps the smallest nodes from being healthy: 120 s after a wipe, with the load still on,
buckets were catching up on nodes that had no fault. With 12 writers and no fault at all, the metrics show dropped frames and up
to 50 MB of snapshots a second. A connection's queue holds 12 MiB and the tails 26 MiB, so a follower that misses a few frames
needs a snapshot, while the other two go on at full speed. Holding writers back for a follower that is alive but behind would
end that, and would let one slow disk set the pace of its buckets. It was not built.
