# Hot rows: turns against back-off

## The problem

Under snapshot isolation a key commits once per *round*: from one writer's commit, through the next one's start
timestamp, reads, prewrites and commit timestamp, to its commit. In `hot` the hottest row is in 1.9% of transactions, so
the whole job can't exceed 53 commits a round. The design-study figures show what retrying blindly does: PostgreSQL
falls to half its rate at 512 transactions at once, with a p99 of 1.7 s.

## What was built

- **Back-off** (`Store.Builder.turns(false)`): sleep for a random time under a ceiling that doubles up to 256 ms.
- **Turns** (the default): queue at the key's leader, oldest first, and take the snapshot only when the turn comes. A
  read that finds a queue says so, and the client then skips its doomed prewrites.

One row, 64 clients, 3 s, in the simulator (`HotRowsTest`; 0.2 ms a hop, 0.5 ms an fsync, no CPU cost):

| | commits, with the 64 still waiting at the end | longest wait |
|---|---|---|
| back-off | 813 to 820 | 3.0 to 3.2 s |
| turns, first version | 742 | 288 ms |
| turns with a spare timestamp | 898 | 234 ms |

`bench hot --pages 50000 --seconds 8`, three nodes, alternating runs. The 32-core machine was shared, at a load of 40 to
80, so only the pairs mean anything.

| at once | | commits a second | p99 | longest | most reruns | server CPU each |
|---|---|---|---|---|---|---|
| 64 | turns | 6,334 and 3,599 | 31 and 46 ms | 0.12 and 0.11 s | 2 | 494 and 526 µs |
| 64 | back-off | 5,000 and 4,049 | 33 and 41 ms | 1.8 and 1.1 s | 17 | 604 and 588 µs |
| 512 | turns | 6,911 and 5,431 | 3.1 and 3.6 s | 3.5 and 4.8 s | 2 | 473 and 474 µs |
| 512 | back-off | 5,723 and 3,636 | 3.8 and 5.2 s | 12.8 and 15.1 s | 102 | 641 and 796 µs |

Turns won on the tail, on wasted work, and on the rate under heavy contention. No turn expired in these runs.

## Wrong guesses

**"Turns will commit far more."** The first version committed 9% *less* than back-off. With back-off, the worker that
has just won starts again at once and usually wins again, so the row is never idle; it is only grossly unfair. A turn
adds a hop for the grant.

The gain came from taking a trip out of the round. The next holder needs a start above the last commit timestamp, so the
holder now takes two timestamps and sends the spare with its commit, and the leader hands it over with the turn. A
timestamp must not be issued before it is asked for. That holds if the waiter's request reached the leader before the
holder's lock was taken, since the holder asks the oracle only after that. Any other waiter goes to the oracle itself.
A round is now about 14 hops and two fsyncs, and 23% more commits fit in the 3 s.

**"A turn should be short, in case its holder died."** With 100 ms turns, a `crawl` run on an overloaded machine had
18,236 of 20,723 turns expire. A holder that came late was refused because the next one held the turn, queued again, and
made that one late too. Sixteen workers whose function took 150 ms committed **once** in 6 s, and all then timed out;
back-off did 6.3 a second. Now a turn lasts 1 s and an expired ticket is still let in: 6.3 a second, two runs a commit.
The price is that a dead holder stalls its row for 1 s, which is less than a dead lock does. A function that takes over
1 s [gets a longer turn](bugs/slow-function-starves.md) when it comes back.

**"One turn is enough."** Rejected on paper: a transaction with two hot keys would be refused at whichever one it did
not hold, for ever. It takes all its turns in key order (16 at most), which also rules out deadlock.

## Where 512 workers wait

With turns alone, `hot` with 512 at once had a p99 of 1.5 to 1.7 s against a target of 250 ms. We first wrote that a fair
queue can't meet it. In a closed loop, once the hottest row is the bottleneck, only about 53 workers are anywhere but in its
queue. A wait is then 460 rounds, and 1.9% of transactions have it. It would take a round of 0.55 ms, with two fsyncs in it.

The arithmetic was right and the conclusion wrong. Little's law fixes the *mean* wait, at 512 over the rate, and says nothing
about who does the waiting. PostgreSQL's p99 was 49 ms in the same runs because its pool makes everybody wait equally.

| option | verdict |
|---|---|
| Serve the newest waiter first | Not built. It meets the figure by making half of the hot transactions wait longer still. |
| Run several waiting functions in one transaction | Not built. Two concurrent writers of a key would both have committed. |
| A fixed limit on transactions at once, as a pool has | Not built. `crawl` needs 1,000 at once on one machine, and `hot` wants about 100. |
| Delay new transactions by a share of the last turn's wait | Not built. That signal is a whole wait old, and on paper the loop oscillates. |
| **Hold back 12 new transactions for each one that waits for a turn** | Built: `Restraint`. The count of waiters has no lag. |

A client holds transactions back only after a turn has taken over 50 ms, only while an eighth of its transactions wait for
turns, and none for more than 50 ms. So the hottest score of `crawl` never sets it off, and the row never runs dry.

`HotRowsTest`, simulated: one client, 256 workers, and one transaction in 25 needs the row.

| | mean wait of those that need it | longest | mean of the others | longest |
|---|---|---|---|---|
| turns alone | 719 ms | 900 ms | 6 ms | 8 ms |
| with restraint | 191 ms | 407 ms | 30 ms | 57 ms |

On five real nodes the first run gave 18,136 a second with a p99 of 139 ms; [the current figures](release-0.1/performance.md) are
side by side with PostgreSQL. The price is in the table: bystanders in the same `Store` wait up to 50 ms. Under an open-loop
overload of one row that buys nothing, since arrivals don't slow down. And it can't help 512 separate processes with one
transaction each.

## What is missed, and why

Twice PostgreSQL's rate would take a round of under 2 ms. A round is 14 hops, four hand-offs inside the client and an fsync,
and measured 2.9 ms. Its parts on the servers were 0.3 ms for a read, 0.8 ms for a prewrite (the slowest of five counts) and
0.35 ms for a timestamp. The five nodes were making 13,000 fsyncs a second on one disk, which is all that it gives. PostgreSQL's
round has no hop in it but the one to a standby, since the whole function runs on its server.

## Counters

For a row that only adds, `recipes.Counter` has no round at all. `bench counter --rate 10000 --seconds 20` on the same
machine: 9,994 a second, p50 6 ms, p99 59 ms, no rerun of an increment, and the total was right. Its weak side is the
read, which walks past the folded deltas until they leave the retention time.

## The rules in detail, at 0.5.0

| case | what happens |
|---|---|
| The holder dies or is paused | Its turns pass on after 1 s. |
| A run takes three times as long as all earlier runs together | It may hang, so its turns pass on 1 s later. |
| A transaction has run for 1 s in all, and meets a conflict | It takes turns on all the keys that it wrote, if those are at most 1,024 and have at most 64 KiB. That size grows fourfold with each further conflict, so 1 MiB of hot keys takes four runs. Until then it takes turns only where it has met others. |
| It needs several turns | It holds none while it queues behind an older transaction. While it waits for a younger holder, it keeps the others for 1 s, and twice as long at each further try. |
