# A snapshot clears the last sound copy before it has arrived

**Group.** Damage cost more than it had to.

**Found by** reading what [the last fix](snapshot-drops-childs-last-copy.md) had left.

**How it showed.** A replica that was behind accepted a snapshot and cleared its rows. One value then went bad on both other replicas, and was lost.

**Cause.** Rows were given up for a promise: that another replica had read its own through within the last minute. A transfer can be cut short, and a child's can come long after its parent's.

**Fix.** The replica first copies its rows to a file in `kept/`, and answers the offer once that is durable. The file gives lost values as the replica did, and keeps the others from calling a key lost.
It goes when each part of it has a replica on that node again, or has left the node. `node rescue` reads it.

| option | against it |
|---|---|
| Gather the whole snapshot first, and then clear | It does nothing for children, whose snapshots are refused until the parent's is in. |
| Replace the rows part by part | Each old key costs a read and a tombstone on the thread that writes all commits. An export tells of its holes only at its end. |
| Hold RocksDB's floor below the clear, and read beneath it | Free, and durable. But one stuck bucket would stop the whole node's clean-up and erasure. |
| **Copy the old rows aside** | Chosen, and the only one built. Raft, the log and the claims know nothing of it. A replica that has rows reads and writes them once more before its snapshot. One that is new pays nothing. Not timed. |

**Siblings.**

- A parent that had moved away while its node missed a split was deleted with its child's rows, and asked nobody. It now keeps them in the same way.
- A move or a retirement removes a voter only after a new one has a whole, checked copy, so the number of copies never falls. A split copies and drops nothing.

**Tests.** In `MendFaultsTest`, the three from `norIfTheOthersGoBadWhileTheSnapshotIsOnItsWay` on. `RescueTest` has the files. Every simulation ends by checking that none is left.

**Not covered.** A disk with no room for the copy, or one that fills up meanwhile, still went by the promise, [until it too kept a copy](tight-disk-keeps-no-copy.md).
