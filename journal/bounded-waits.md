# What grows while calls wait

## The problem

A call that has waited a second is sent back, and its client asks again. The lists that it had joined kept it. A thousand readers behind a lock that was
renewed for a minute left 60,000 dead entries, which `request-limit` did not count. `WaitingFaultsTest` holds weak references to 500 such requests:
all 500 survived a collection before, and none does now.

| structure | grew with | now |
|---|---|---|
| A lock's waiters, a key's queue for turns | The lock's life | Answered calls are dropped at each sweep. |
| A batch's waiters | A commit that waits for a follower's snapshot | Dropped whenever the list has doubled. |
| A scan's places | Scans times the locks in their way | One place at a time, at the newest lock. |
| A key's recent outcomes | Disk checks that overlap without a gap, or hang | Each check keeps only what was unwritten when it began, and only until its call is answered. |
| Calls that wait for the oracle's ceiling | A stalled oracle | Dropped at each tick. |
| The oracle's record of skips | Failovers while the safe point is stuck | 256 at most; merging the oldest only keeps more history. |
| A snapshot's contended keys, in the client | Its reads | Kept only by transactions that can rerun, once each. |

A hook on every call, to take it out of its lists when it is answered, would be exact. It would also cost each of the many calls that never wait long a
linked node, so the lists clean themselves instead.

## Two wrong answers nearby

**Handles.** A primary says "not committed" of any transaction that it doesn't know, and a handle cut short names another key. A handle now has a checksum and
its cluster's id. Handles of 0.1.0 have neither, so they are refused: no answer to one can be trusted to be a "no".

**Holds.** A new oracle leader waited only for the retention time before it let clean-up pass snapshots that it had not heard of, but clients report every 2 s.
It now waits as long as a report counts, 10 s. Logging the holds with the ceiling would still have missed a snapshot opened at an old timestamp just before the failover.
