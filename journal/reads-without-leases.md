# Reads without leases

## The problem

A deposed leader must not answer, and no promise may rest on a clock. So each read, and each batch of timestamps,
waits for a confirmation round that began after it arrived. A `crawl` transaction has three reads and two timestamps,
so a careless round would cost ten more messages.

## Options

| option | cost of a read | verdict |
|---|---|---|
| Leader lease | none | Ruled out: a paused clock gives a wrong answer. |
| The read as a log entry | an fsync on two nodes | Not built. |
| A round that rides on appends | waits for the follower's fsync | Not built: acknowledgements wait for the disk, and a round need not. |
| **Its own message, to one follower first** | a few bytes in a frame that mostly goes anyway | Chosen. |

A follower confirms from memory. That is safe before its term is synced, since it only says "I have voted in no later
term", and memory is never behind the disk. The follower that answered last is asked first; if a round is still open a
tick later, all are asked. An unproven leader asks all at once, because it needs three of three.

All reads that reach a bucket in one pass of the loop share a round, and all rounds for one peer share a frame.

## Searching during the round

At first a read looked for its key only after the round, and then went to a reading thread and back: six hand-offs. Now the
search starts on arrival and only the answer waits. That is as safe. A round that began after the arrival shows that the
replica led at the arrival, so it had applied every lock that was acknowledged before the snapshot was taken. The safe point is
still checked last, and a split or a new term still drops the answer.

An answer that waits for a round is on the heap, and a round can hang until the leader steps down. So a bucket keeps at most
64 KiB of them, and searches again later for the rest. Within that bound the loop also answers from memory and the page cache
itself. [The figures](speed.md#second-pass) show a small gain in CPU and none that we could see in rate.

Asking a follower from the *client*, alongside the leader, would save two hops on each of a transaction's three rounds. It was
not built: it doubles the frames of clients, which batch worst, and every client would have to know the rule for restarts.

## What a read does not wait for

- A lock whose entry is not yet applied. Its owner has not been told that it holds the lock, so it will ask for its
  commit timestamp after this read's snapshot was taken.
- A secondary's commit entry. The primary has decided, so the value is served from memory while the entry waits to
  ride with the bucket's next one.

It does wait for an entry that *decides* (a primary's commit, or a rollback after expiry). Had a read seen a proposed
rollback that was then lost with its leader, the owner could still commit below the read's snapshot.

## Conflict checks without the disk

A prewrite must know whether its key was committed after its start. Each node keeps one array of 262,144 timestamps,
indexed by key hash, holding the newest commit or marker of any key in that slot. If the slot is older than the start,
there is no conflict, and RocksDB is not asked. A new leader has not seen its predecessor's writes, so the bucket's
replicated state carries its newest timestamp as a floor. Only leaders keep this, and the overlay of unwritten
versions: a new leader instead waits until its rows are written before it serves.
