# Recovery from a lost majority

The command's steps, and what is taken from a survivor's log, are superseded by [recovery-plan.md](recovery-plan.md).

## The problem

Among 600 servers, some bucket will lose two disks. The only remedy was to restore everything into a new cluster, and a lost
control group or oracle stranded all data although every bucket was whole.

## Shutting out the old history

The survivor may be behind, so the new log reuses positions that the lost disks have filled differently. If one of them comes
back, Raft takes its committed prefix on trust, and the replicas differ for good.

| option | why not, or why |
|---|---|
| Force a configuration onto the survivor's log | The fault above. |
| List banned disks in the table | A node speaks Raft before it has the table, and the control group may be the one that is lost. |
| A generation in every message, and a wipe on mismatch | New rules in Raft for every kind of message. |
| **Jump the index and the term to the next multiple of 2^40** | Built. A rebuild is one snapshot record. To Raft an old replica is far behind, so it wins no vote and gets a snapshot, and to the table its configuration is old, so it is deleted. |

Only the last was built. The control group needs no order either: a fact from a later generation replaces the placement, and
repair adds replicas. Three holes were left, found by reading:

- A tombstone votes by its old log, so returning disks could have reached a quorum with it. Votes for a replaced history are dropped.
- A lost disk may hold a child that the new history never split off, whose range blocks the parent's snapshot. It is discarded.
- Dedicated control nodes that all come back are a quorum by themselves, and never ask anybody. Any node now tells a removed sender so.

## Transactions whose primary was there

A rebuilt bucket can't tell "no record" from "record lost", nor a live lock from one whose commit it missed. So it keeps the
timestamp of its rebuilding, and answers "too old" about earlier transactions of which it has no outcome. Their locks stay.

| option | why not, or why |
|---|---|
| Roll them back | Tears a transaction that had committed some keys. |
| Roll them forward | Tears one that had not taken all its locks. |
| Search before rebuilding | The bucket would wait for a read of the whole cluster. |
| Have the command renew the locks while it searches | A pause of the command would roll them back. |
| **Serve at once, keep the doubt in the bucket, and search afterwards** | Built. Any version with that start timestamp proves the commit. The stuck lock holds the safe point back, so the proof is still there. |

The search reads every node's rows once, since a primary does not name its secondaries. It runs only if a lock is undecided.

## What the tests found

- We first took a voter for intact unless it said that it was emptied. A node that had rejoined with a stale table had never heard
  of three children, so they counted as sound while their parent's rebuilding dropped their rows. A group of which no node has a
  replica is now lost whatever its voters say.
- "The node is refilling" was too coarse for the same question: a voter that only a move's target names does not count there.
  Nodes now list the groups.
- A new control group gives every member the benefit of the doubt, so it chose the dead nodes as its own replicas, and then
  refused to remove them. The order now names them.
- A split at the end of a survivor's log made a child whose other voters looked intact. They refused its snapshots while their
  stale parents claimed the range, and the table could not delete those before it heard from the child. It is now rebuilt with its parent.
- One look at the locks missed a bucket between two leaders. The command looks until it has seen each group serve.

Six local nodes, `bench crawl` at 300 a second, two nodes killed: 13 of 64 buckets were lost, and served 4.5 s after the command
started, 3 s of which it waits to be sure that no election is under way. The cluster was healthy after 9.3 s, and none of 109,777
checks was wrong. One run, on a busy machine.

## Not built: clean-up beside a lost bucket

Superseded by [clean-up-beside-a-lost-bucket.md](clean-up-beside-a-lost-bucket.md).

One bucket without a quorum still [stops the safe point](safe-point.md). Its locks may need commit records anywhere, and nobody
alive knows all its locks. These designs were worked through, and none was built:

| design | what stopped it |
|---|---|
| Keep the records for the survivor's locks | If the other disks come back, they may have more locks, of committed transactions. |
| Keep every outcome since the bucket was last clean | Safe, but it grows without bound: about 40 bytes a commit and replica. |
| Keep the outcomes of transactions that started before the bucket fell silent | Bounded. But silent is not stopped: two replicas that only clients can reach go on taking locks, whose records would then be removed. A temporary partition could cost a committed write. |
| The same, with a horizon that a bucket must be granted before it takes later locks | Safe and bounded, but writes would then depend on the control group, or on a grant from the oracle. |

All but the first also need the outcomes to outlive their versions. RocksDB drops history below one floor for the whole node, so
that takes a pass over every node's rows when a bucket falls silent, or a second record for every commit. The bucket's own replicas
must keep theirs too, for the locks elsewhere that name it. The last design is the one to build: a leader's lease already comes from
the oracle, and could carry the horizon.
