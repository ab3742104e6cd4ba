# A pause beside two large commits started elections that did not end

**Group.** Work starved, or waited in a circle.

**Found by** `FullHeapTest.theLargestTransactionsLocksAreSentAndLoadedAgain` on crowded cores, and traced by a model tester on real processes. It was new in 0.6.0.

**How it showed.** Two workers each locked 100,000 columns of a row whose name had 600 bytes, and the row's leader was paused for a second. On four cores, the key then took no commit for as long as anybody watched, through 164 to 274 elections. The oracle's were among them.

**Cause.** Three things together.

1. A new leader entered all of its bucket's locks in one turn.
2. Each went into a sorted set, and `Keys.ORDER` passed the row's name byte by byte in each of about 17 comparisons. The node fell silent for seconds, lost all that it led, and its successor did the same.
3. Each tenure began the locks' expiry anew, so they never went.

**Fix.**

1. `Cells.takeOver` enters the locks in [slices](../bounded-work.md), and a long key counts as several. Calls wait until it is through, but for renewals.
2. `Keys.ORDER` compares vectors after the first 16 bytes.
3. `Silences` adds up, over all of a replica's tenures, how long it has waited to hear an owner. That goes for a primary lock that never came, too.

The tester's script now serves after 6 s and 4 elections (one run).

| not chosen | why, by reasoning |
|---|---|
| Followers keep the table by key, so that there is nothing to take over. | It adds a hash and an insertion for each lock on each follower. [The new leader](../new-leader-design.md) could do it for less. |
| A lock's age counts from when the replica applied it. | Renewals are not logged, so each failover would abort every transaction that is over 1.5 s old. |
| A lock's age is read from its start. | A timestamp is no time: the oracle may be minutes ahead. |

**Tests.** `TakeOverTest` sees only clients' answers and counts of elections, on real processes on four cores. Before the fix its key took no commit in a minute, through about 100 elections. It counts only the time in which the nodes had those cores. `TakeOverFaultsTest` has the slices and the short tenures, each with a planted bug.

**The rollback was the next flood.** On a machine with a load of 80 on 32 cores the test failed again, with 21 s and a few more elections. We first blamed the load. But the resolver logged all 200,000 keys again as fast as it could.
A rollback now names a lock with a long key by its number, and such a key counts as several: 10.4 s. A large transaction's locks now go one slice for each write of the rows, those that somebody waits for first: 10.1 and 7.7 s, of the 10 allowed. Those are single runs, and the last gain is within their noise.
What is left is mostly the take-over itself, twice, since the bucket is handed back: about 5 s each on that machine.

**The count of the memory was the third.** The test failed once more, with 11.6 s. We blamed the take-over, but a profile showed 45 to 80% of all three loops in `LockMemory`, which added up every lock at each heartbeat,
and 10% in a search for the newest start. A bucket with over 512 locks now keeps those sums as locks come and go, for as long as it is being asked. A new leader sorts nothing, and neither does the resolver: the keys are put in order only for a listing, or beside new writes, and in slices.

**Cost.** Nothing for a commit. A replica forgets its silences when it restarts or installs a snapshot, and a split's child begins without any.

**Still in one turn.** A split and a checkpoint pass all locks once, without comparing keys.
