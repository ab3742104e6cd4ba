# What is replicated: one Raft group for each bucket

## The problem

LH* splits one bucket at a time, all day, under locks. Whatever is replicated must split with it, and a node holds
about 800 replicas. The unit of replication decides what a split costs, and what an idle bucket costs.

## Options

| option | a split | an idle bucket | why not |
|---|---|---|---|
| One group for each set of three nodes, holding many buckets | free | free | Moving a bucket is then a transaction between two logs, with locks in flight: a second protocol beside Raft's own membership change. |
| One group for each bucket, the child copied to its new nodes | copies 128 MiB before it is done | a heartbeat | The split pointer waits for the slowest copy. |
| **One group for each bucket, the child forked in place** | one log entry | a heartbeat | Chosen. A move is a separate, ordinary membership change. |

The first two were reasoned about, not built.

## What makes the fork cheap

Rows are stored under the bit-reversed hash, so a bucket is one key range and a split halves it without touching a
row. The child starts at the parent's split entry (same index, term 0) with the locks of its half.

The leader stops serving when it proposes the split, and starts a new *tenure* once it is applied. The alternative was
to keep serving the lower half, and check ownership in every callback. Ending the tenure costs one replication round
for each split, and removes every such check: no callback of an ended tenure runs, and its requests are routed again.
A new term and a hand-over take the same path, so the rare case runs on well-worn code.

## Heartbeats: simpler than planned

The plan was one heartbeat for each pair of nodes, with boot ids and step-down notices, so that an idle bucket costs
nothing. That needs a way to repair a lost step-down notice, or a follower waits for ever. What was built is plain Raft
heartbeats, all sent in the same tick, so they share one frame for each pair of nodes. No state can go stale, and the
cost of 1,000 idle replicas is in [the figures](../docs/monitoring.md).

## Two holes that the design had

Both were found by reasoning about who holds a child's rows before the child has committed anything. They are safe
only because a majority of the *parent* has the split entry.

1. A follower has the split entry, has not heard that it is committed, and is then sent a snapshot of the narrower
   parent. It would drop the child's rows, though it is one of only two that hold them. So an offer lists the bucket's
   split entries, and the receiver applies those that it has before it clears anything.
2. The parent moves off a node before the child has a quorum with data. So the parent's leader removes no voter while
   it knows of a child with no committed entry of its own.
