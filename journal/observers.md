# Observers: where notifications live, and how work finds a worker

## The problem

On Debian's manuals of the JDK, Python and PostgreSQL (11,834 pages, 353,156 links), the first example indexed 193 to 219 pages a second
with 64 threads, on three nodes with 12 cores. Every page links to the same few, and each transaction wrote their scores.

## Where a notification lives

Only the last of these was built. The others were dropped on paper, for the reasons given.

| option | why not |
|---|---|
| A column beside the data, as in Percolator | Finding it means scanning. Percolator has a locality group for that; here a bucket is one range, with large values in between. |
| A queue of rows, one for each change | A put, a delete and a listing for each change. Nothing collapses, so a hub's 12,000 triggers are 12,000 rows. |
| A field in the lock, set by the leader from the table | A leader that is cut off from the control group has an old table, so `define` could not promise anything. |
| A set in the bucket's replicated state, derived when a commit is applied | Built. |

With the definitions in the bucket's own log, a lock needs no new field, old clients notify too, and a lock that was taken before `define` still does.
The engine needed no change: triggers, runs and pages are ordinary keys under a reserved row.

Observers were first known by a number. A client with an old table would then have triggered a dropped observer's number after the name was defined again, and lost
the trigger without a word. They go by name now, and the leader refuses a name that it does not know.

## One run for a notification

Runs of a key conflict because each deletes the key's notice. That does not stop a second worker that starts after the first has committed. Percolator keeps an
acknowledgement column for ever, and reads it. Here the leader refuses the lock unless a change below the run's start is still pending, which costs no read and no row.

That needs the oldest pending change as well as the newest. With the newest alone, a stale run passes as soon as any later change arrives, although it can't see it.

## A backlog beyond memory

The leader has a page of notifications written to the rows at the bucket's first position, which no split takes away. A worker brings a page back in an ordinary
transaction that deletes it and triggers each key. So routing deals with splits, and the transaction with "exactly once".

The first version could go round for ever, and the simulator found it within 300 seeds: with very little memory, pages were handed out ahead of the keys that they brought
back, and those were spilled again within 100 ms. Now a page waits until the queue is no longer than itself, and the head of a queue is never spilled.

## Backups

A set in memory has no history, and a backup is of a past snapshot. To trigger every observed key at a restore would run counting observers twice and lose triggers.
So a run that clears a notification writes two versions of a ledger page: present from the change, deleted at the run's commit. What was pending at T is then the
older part of the memory plus a listing of the ledger at T, and ordinary clean-up removes the history.

## Finding a worker

| option | idle cost with 2,000 workers and 600 nodes (computed) |
|---|---|
| Every worker waits at every node | 1.2 million connections, and 600,000 requests a second |
| Nodes turn surplus workers away for a while | Either 240,000 requests a second, or minutes before the last worker finds every node |
| The control group numbers the workers, and each takes a stretch of the nodes | 10,000 requests a second, 2,000 of them to the control group |

The third was built. A waiting request first counted as an answer that a node owes, so the client pinged each of its nodes every 150 ms. It is exempt now.
In the simulator, 40 idle workers on 30 nodes send under 6 requests a second each.

## The combiner

Additions are queued in a few rows, one record for each transaction and queue, as in Fluo's combine queue. A fold would list the deletions of all earlier folds, so
the columns begin with a time slot, and the slot is what is notified. A cursor would have been simpler, but a slow transaction can commit behind it.

Slots made folds of one queue run side by side, on the same hubs. One pass over the manuals, on a busy machine:

| | prewrites | conflicts | reads |
|---|--:|--:|--:|
| 8 queues, slots of 250 ms, folds side by side | 1,277,000 | 27,469 | 771,000 |
| 4 queues, slots of 1 s, one fold of a queue at a time in each process (mean of two passes) | 522,000 | 88 | 210,000 |

The three changes were not measured apart.

I expected the servers to be the limit. On real pages it is the worker: parsing 335 MB of HTML is most of its time, and resolving URLs cost as much as parsing until repeated links were skipped.

## Against the targets

Three nodes on 12 cores and the client on 20 more of a quiet 32-core EPYC, three runs each.

| target | result |
|---|---|
| 20 times the first example's 193 to 219 pages a second | Missed: 1,059 to 1,136 on a new cluster, and 1,463 to 1,645 on a warm one. Each pass is a new JVM that lasts 7 to 11 s and takes 65 s of CPU. The warm passes also held a scan of the earlier passes' pages, which has since been narrowed and not timed again. |
| Growing with the workers until the servers are busy | Not shown: 1,052 to 1,159 with 16 runs at once, and no more with 256 than with 64. The one worker process was the limit. `bench index`, which parses nothing, does about 3,100 to 4,000. |
| 1,000 pages a second for each server core | Missed: 420 to 490 for each second of server CPU. A page is about 44 locks, each on three replicas. |
| p99 under 100 ms from a commit to its observer's commit, at half of the peak | 28 to 38 ms, the page's own commit included |
| `crawl` within 2% with no observer | 38,700 to 43,800 a second, against 39,400 to 42,700 just before; the medians differ by +0.9% |

Untried: workers that are already warm, in several processes; and a trigger that rides on a write of the same row, which would save one lock in three of a combiner's queue.

## What many seeds found

About one run in 8,000 failed.

- Two never became idle, because of an older fault that the many small buckets exposed. A node offers a few snapshots at a time, in the same order at every heartbeat. Offers for children are refused
  until the parent's has arrived, and they took every slot. Groups now queue for the slots.
- One was the check's own mistake. A run had read a secondary's decided value from a leader that then lost that entry, so the lock was committed again after the run, and notified. That is two
  runs for two writes. The check now goes by the order in which the bucket applied them.

## A dropped combiner

Dropping an observer drops its notifications, and a fold lists only the one-second slot that it is told of. So additions that were queued
at the drop stayed in their rows for ever: 100 of 200 acknowledged ones were counted.

| option | outcome |
|---|---|
| Refuse the drop while something is pending | Not built. The control group decides a drop, and can't stop a bucket from committing one more addition. |
| Every fold lists its whole queue | Not built. Each fold would step over all the deletions within the retention time, which is what slots avoid. |
| Find the queues by a scan for their row prefix | Not built. Rows are hashed, so that reads the whole file at each start of a worker. |
| `define` and `run` look at the head of each queue, and trigger a notice with an empty slot | Built first. An empty slot is a prefix of every column, so the fold of 0.2.0 handles it unchanged. Two folds of one record conflict on its deletion. |

That needed a row for the largest number of queues in use, since users may disagree about it. And it left holes, each a count that stayed short
while `awaitIdle` returned. A worker lives through a drop, so a plain `define` had to look too. A 0.2.0 client's `define` did not, and none could during a restore.
The cause was that the client looked at all.

| option | outcome |
|---|---|
| Each worker looks now and then | Not built. `awaitIdle` could return before it, and a 0.2.0 worker never would. |
| A drop keeps a combiner's notifications | Not built. Spilled ones are in pages that no longer say what they are for, and it mends no earlier drop and no backup. |
| The control leader looks | Not built. It would have to run a transaction, and `awaitIdle` asks only the buckets. |
| **Each bucket looks, once for each definition and each restore** | Chosen. It tries all 4,096 queue numbers that hash into its range, off the loop, and logs what it found. So the row with the width is gone, and the limit is its price. |

Until it has looked, a bucket reports one lock more, which `awaitIdle` of either release waits for. The whole cluster does 4,096 listings for each observer without a prefix.

## A deadline for a run

A worker renewed the ticket of a hung run for ever. The worker now ends the run, and not the node: only the worker can also give up the
snapshot, which held back clean-up. The run's place is freed although its thread may never return. Otherwise one key that hangs its
function would take every place of every worker in turn, and stop the observer. The cost is a thread for each try, if the function ignores interrupts.

## The rules in detail, at 0.5.0

**Leaders hand out the work.** A worker leaves one request waiting at each of its nodes, and gets an answer as soon as there is work, or after 2 s. It waits at 8 nodes, or at more if there are too few
workers for each node to have three. Workers learn their share from the control group, and keep it while that is down. If a worker can't reach one of its nodes, another passes its requests on.

A run that passes its deadline has failed too. Its thread is interrupted, and its transaction is rolled back unless its commit has begun. A function that ignores the interrupt
costs only its thread. Once two threads hang on one key, the worker waits three deadlines before it tries that key again, and about four times as long for each further one.

Each run has a platform thread, and a worker at most 4,096, unless the `Store` has an executor.

A combiner:

- A number is stored as decimal text, and 0 as no value. While it is beyond a `long`, `get` throws `ArithmeticException`.
- A fold has up to 5,000 keys, and is halved if it breaks a transaction's limit.
- A listener that throws holds up the additions in its fold. While two folds of a queue have each run for over 5 s, the worker fails that queue's others, to leave room for the rest.
- While the combiner's observer is dropped, additions are refused. Queued ones are folded once it is defined again, and also after a restore. Imported ones wait for `import --finish`.
