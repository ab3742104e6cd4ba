# Bounded work

A node sends any request back after a second, so that its sender can tell a busy node from a dead one. Until 0.6.0 that also threw away the request's work, while the work itself went on.
Whatever took over a second never ended, and took others with it. And on the node's loop, nothing limited how many locks one turn passed.

## The rules

| rule | where |
|---|---|
| A search of a leader's memory goes in slices, and a turn has only a few. | `Cells.search`, `LoopShare` |
| A new leader enters its locks in slices too. | [`Cells.takeOver`](bugs/large-bucket-keeps-changing-leaders.md) |
| A page counts what it passes, and not only what it finds. | `PageLocks`, the rows' `Scans`, `RangeExport`, `Stride` |
| The next copy of a request takes its read over. | `SlowReads` |
| Work that nobody waits for is dropped. | `Tenure.read`, `Router.serveAgain` |
| Nothing large is sent again until it is known to be lost. | `SnapshotSender` |

A search may pause between slices because its read mark comes first. A key that was clear once stays so: any later lock commits above the snapshot.
A key that leaves the memory before the search reaches it is in the rows, which are read afterwards.

A read is taken over only within one tenure, by the same client's same question at the same timestamp, and only after its own request was sent back.
Each copy makes its own checks against the safe point when the result comes.

## What lost

These were judged by reading, and not built.

| option | why not |
|---|---|
| Hold a request for as long as its read runs. | Forwarders give up after 1.35 s and clients after 2.5 s, those of 0.5.0 too. They would blame the link, and send copies anyway. |
| Only drop the reads of answered requests. | A read of over a second still never ends, and in a long queue each read begins just before its time is up. |
| Let all equal reads share one. | It would change the ordinary path too, where a read could get a result that was begun before it came. |
| Only join a transaction's spans in the client. | Older clients, and many transactions together, would still stop a node. |
| Long searches take turns, slice by slice. | Under load all would run out of time together. |

## The resolver

It passed all of a bucket's locks in one turn: ten times a second while one was wanted, and for each count of an observer's backlog, which also settled them all at once. Both now go in slices.
`BoundedWorkTest.aCountOfTheBacklogSettlesLocksInShortTurns` failed before. So did `aSweepWhileALockIsWantedTakesShortTurns`, but only because the old pass was not counted.
A bucket with over 1,024 keys in use now sorts them at its next sweep, and not only for a listing. That cost was not measured.

## What is not bounded yet

Both are known issues, with tests.

- A combiner's run under a limited certificate passes all of its queue's keys in memory in one turn. It looks there again after its read of the rows, in the turn that takes the lock. Slices would leave a gap in that check of rights.
- Tombstones that no dead span covers are passed in one call on a reading thread. The page comes, but only after all of them. [RocksDB does not say](bugs/released-hold-stops-queue.md) where a shorter call would have stopped.
