# One design for waiting

## The problem

Model testers of 0.7.0 found five ways in which waiting stopped everybody: a hot key's queue, the same in Python's coordinators, slow followers, cancelled callers and dead ones.
Admission saw only work that queued for a loop or a disk. A request that waited for a turn, a lock, a follower or a leader was free until it had filled `request-limit`, and it went on waiting after its caller had left.

## The design

**A waiting request is charged to what it waits for.** `WaitingRoom` has three causes: a key's turn, a key's read, and a bucket. Each has a fixed part of the limit, and one key or bucket may take as much as is still free of that part.
One alone gets half, and many share it without anybody counting them. A full line turns away its youngest transaction, which need not be the newcomer, so the oldest still gets through.

| | each cause | one key or bucket | who says what a request waits for |
|---|---|---|---|
| The router (`WaitingCalls`) | 1/4 | 1/8 | The leader, for turns and locks. The router, for a missing leader, and for forwards and relayed reads after 100 ms. Once half of the limit is taken, prewrites and unconfirmed reads are charged as they arrive, and other writes after 100 ms. |
| A coordinator (`WaitingSteps`) | 1/8 | 1/16 | Either coordinator, through `Coordinator.Asker`: at once for a turn, and else after 100 ms without progress. |

A request counts by its keys or its bytes, whichever is the larger share of its limit. The first in a line counts as one, or [two wide ones would fill a part](bugs/wide-waiters-shut-out-other-keys.md). One that does not wait touches no map and allocates nothing more.

**What ends a wait has room.** Waiters still count against the old limits, so memory is bounded as before, but they can't take the last quarter. A decision or a rollback is never turned away before it has had its effect. In a line those rank first, and then prewrites and the reads of a turn's holder.
A coordinated commit is never cut short: it only keeps new commits away from its bucket.

**A wait ends when nobody wants its answer.** A request for a turn carries its sender's patience. A closed connection ends its waits, also behind a link agent, and a release ends the read with its ticket. A coordinator's step stays in its first queue for a second, as any call does at a node.
Later queues of a step with several keys are not bounded so: its patience with a slow holder must be able to double.

**Those that are turned away wait in their client.** A Java engine keeps them by key, oldest first (`TurnedAway`). One asks now and then, and two for each call that ends, so a lock that goes frees thousands within a few round trips.
Python gets a `start_delay_millis` of up to a second, which 0.7.0's client already obeys, and which keeps it from filling the next node.

No format changed. Nodes of 0.7.0 ignore the one new field, and its clients take the new reason for any other refusal.

## Results

`WaitingTest` has a limit of 400 and crowds of 1,200. Its first 14 cases all failed on the old code, and five later ones on the first version of this design. The case of a relay passed there too, so it does not show that relayed reads need their charge.

| simulated | 0.7.0 | now |
|---|--:|--:|
| A hot key, of its best 375 commits a second | 0 | 358 |
| A queue that reaches its timeout, of 22.3 | 15.5 | 22.0 |

The testers' scripts ran on real processes, on eight cores of a machine that others kept two or three times overloaded. So their times say little.

| | 0.7.0, as the testers saw it | now |
|---|---|---|
| 32,000 Java waiters: another program's p99, and the key's rate | 2.5 to 5.5 s; 0 or 1 a second | 0.8 s, from the two bursts of first attempts, and about 0.1 s between them; 77 a second |
| 4,000 Python waiters: another program's p99 | 6.9 s | 0.07 to 0.2 s, in three runs |
| The next writer after a killed Python worker | 8 s | 1.1 s |
| Twelve tasks under `asyncio.timeout`, after a worker died | no commit | as fast as before |

A killed worker now makes a call time out only if it held the turn, so the last script often does not reach its fault. With that worker frozen instead, calls timed out for a second and then went on.
That the key keeps 80% of its best rate, and other programs a p99 within 100 ms, is shown only in the simulator.

## What failed, and wrong guesses

- **Charging writes only once they were slow, and never sending one back.** Beside two starved nodes a sound one still refused 3 to 5 million requests. A dump of its calls showed 12,000 checks, which I had left out, and bursts of 9,000 prewrites between two reviews.
  With checks charged and writes sent back, it was 0.4 to 0.8 million. With prewrites and unconfirmed reads charged on arrival, it was none.
- **Leaving a coordinator's forwards uncharged,** since its steps are. The renewals of 64 commits for a dead bucket filled a limit of 400.
- **A longer back-off for each refused call.** 32,000 waiters still sent 30,000 to 50,000 requests a second. On crowded cores that kept a cold leader busy, the key committed nothing for 15 s, and the other program's p99 was 14 s. The holder's read, with the newest snapshot, also ranked last.
- **Newest first in a long queue,** which a tester had tried, was not built. One impatient client could starve the patient ones, and transactions with several turns rely on the oldest winning.
- **No regulator became needless.** Each that touches waiting answers another question. None was added: the lines count what is there, and measure nothing.

The assertion that the short way agrees with the general one (`StepAsCall`) found a difference at once: a step did not look at the bytes of reads and of commits. It covers the entrance, the gate, the safe point, a bucket's admission and the room for requests. It does not cover `Shares`, or the search in `Gets`.

## What is left

- **A slow peer is no cause of its own.** Its buckets share the part for buckets. With thousands of them each line is short, and a sound bucket's is as short while the node is crowded.
- **Beside starved followers other programs are still slow.** No sound node reaches its limit any more, but they turn away two million requests in 40 s, and the calm program's p99 was 14 s. Its keys were in all buckets, so this does not say how the sound ones fared.
  `PermitsTest` has the case, as a known issue. Permits must go by the work in progress. The room's use by name would be a signal, from where the cause is. A transaction that is refused one lock keeps its others, each of those draws checks from resolvers, and its prewrites come again every 128 ms.
- **A resent prewrite can be refused though its lock is in the log.** Serving it would cost nothing, and end its transaction sooner.
- **First attempts come in bursts.** Each reads the hot key before it learns to queue, so 32,000 that start together can still reach the limit for a moment. That too is for permits.
- **The node can't know of `asyncio.timeout`.** If a queue is longer than that, turns go to callers who are about to be cancelled. The store's own `timeout` has no such loss.
- **A cancelled Python read that waits for a lock or a bucket** is charged, and stays until its step's timeout, as a rule 1.5 s.
- **One judgement for both ways** is easier now: the short way is off exactly when `Admission.isCrowded`, which is also when writes are charged.
