# Consensus: our own Raft, and a log that is never read

## The problem

A node holds hundreds of groups, forks them in place, and must use the restart rule's quorum. The design study found
that Ratis and SOFAJRaft spend three or more threads and a log on each group, that MicroRaft flushes inline, and that
none can fork. So Raft is written here. The open question was how it meets the disk.

## The log is a write-ahead log, and nothing more

The usual shared log is also a store of entries: it has an index for each group, is read to help slow followers, and
can drop a segment only when every idle group's state has been written forward. We dropped all three.

- The node's durable state is one **checkpoint** (every replica's Raft state, unapplied entries, locks, and the table)
  stored with the rows, plus the log after it. One flush makes a checkpoint durable, and then all older segments go.
- Replay calls the same methods as the running node, with logging muted. Splits, snapshot installs and removals are
  records in the same order, so there is no separate recovery logic for a crash in the middle of any of them.
- Entries for slow followers stay **in memory**, up to a budget, and beyond it the follower gets a snapshot.

The last point looked risky, so we worked it out for the intended user: 150,000 transactions a second on 600 servers is
about 2.5 MB/s of entries for each node, shared among 16 to 32 peers. The entries that one absent peer needs grow by
about 0.2 MB/s, so 256 MiB covers some 20 minutes, which is longer than repair waits. Only a small cluster at full
load outruns it, within seconds, and there the snapshots are small. (Arithmetic, not a measurement.)

Snapshot rows also go through the log. That writes them twice, at a limited rate. The alternative, ingesting files and
then forcing a checkpoint, needs a flush for each move, and its own recovery.

## One state for blank, installing and removed replicas

The design has tombstones, install intents, and votes from nodes that lack a replica. They turned out to be one thing:
a *hollow* replica, with a Raft log and no state machine. It votes by its log, takes no entries and never campaigns.

We first thought that a removed replica could simply be forgotten, since the restart rule makes an empty replica
harmless. It can't: after a group has moved on from {A, B, X}, a stale A could be elected three of three by the
forgetful B and X. That is two empty disks, which the rule does not cover. So a tombstone keeps its term, vote and last
index for good, at a few dozen bytes.

## What failed

A hollow voter refuses a snapshot from before what it had applied. After a restart of all three, a new leader may have
applied less than that, and can commit nothing without the hollow voter: a deadlock, which the seeded simulation of
Raft found within minutes. The hollow replica now tells the leader its commit index.
