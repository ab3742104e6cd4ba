# Scale: what grows with the cluster, and what stopped us

The figures of today's product are in [docs/scale.md](release-0.1/scale.md). The first four sections are about 0.1.0, which reached
140,600 commits a second on 43 machines at a p99 of 424 ms, and the rest about what was changed then.

## Nothing grows, but nothing batches

The simulator came first. With clients and load in proportion to the nodes, a commit takes 65 frames at 20 nodes and 62 at
600, and an idle node sends about 220 frames a second at either size: the ring of peers does its job. But at 75
transactions a second from each of 2,000 clients to 600 nodes, no two messages meet. The speed on one machine comes from
batching, and that is gone in the very shape of cluster that the store is for. So the highest rate and the largest cluster
were separate runs.

## Packets, not processors

The first try, 20 nodes on 5 machines, gave 8,750 commits a second at a median of 127 ms with a core idle on each machine.
The tunnel and the kernel used more processor time than the nodes. Two wrong guesses followed.

**That the TCP segment counter gave our frames.** It said 43 a commit even with slow turns. It also counts the tunnel's own
traffic: a node that had sent 500,000 frames showed 3 million segments. A machine seems to level off near 15,000 frames a
second.

**That a floor on the length of a turn would lift that at once.** [scale-pace.patch](scale-pace.patch) sets one for nodes and
clients, with `-Dturn=MICROSECONDS`. With 40 nodes and 24 generators, side by side on different machines:

| floor | at once | commits a second | p99 | nodes' CPU a commit |
|---|---|---|---|---|
| none | 7,200 | 64,700 | 175 ms | 535 µs |
| 1 ms | 7,200 | 70,400 | 170 ms | 450 µs |
| 2 ms | 7,200 | 68,800 | 161 ms | 448 µs |
| none (43 nodes, 120 s) | 28,800 | 140,600 | 424 ms | 329 µs |
| 2 ms (43 nodes, 120 s) | 28,800 | 173,700 | 340 ms | 258 µs |

More transactions at once did more than the floor. With both, the rate passes 150,000, though at over three times the latency
limit and with 2,856 transactions failed. The floor is not shipped: a fixed 2 ms on each of about twenty hops would ruin a
fast network.

## Hot rows set a limit of their own

With ten scores a page, the hottest score was drawn 14 times a second in the first try, and a commit took 127 ms, so its
queue grew to seconds. `--scores` now gives a large run a large key space without loading its pages. Even with a billion
scores the hottest is drawn 14 times a second at 140,000, which a row cannot take at 188 ms a commit.

## Space the writes, not the turns

Nagle's algorithm spaces writes by the round trip, but can wait 40 ms for a delayed acknowledgement; it was not built. A floor
on the turn also delays what a finished fsync allows. So only the socket writes wait, for a time that grows with the number of
connections written to and with their handshake's round trip. The kernel has timed that already, and no code in the simulator changes.

The constants were scanned under load, for 10 to 16 s each, so differences of 10 ms are noise:

| nodes, load | writes a round trip, longest gap | p50 | typical p99 of a second |
|---|---|---|---|
| 32, 150,000/s, one spacing for all | 20, 2 ms | 62 ms | 135 ms |
| | 12, 2 ms | 66 ms | 130 ms |
| | 8, 4 ms | 74 ms | 105 ms |
| 32, 150,000/s, peers and clients apart | 16 and 12, 2 ms | 60 ms | 115 ms |
| | 10, 3 ms | 57 ms | 112 ms |
| | 8, 4 ms (kept) | 54 ms | 97 ms |

Short gaps lower the median and raise the tail, as the tunnel starts to queue. Spacing the peers apart took a request's time in
its node from 8 ms to 5. The later rows also had 10 million pages instead of 6, which nearly halved the conflicts.

Wrong guesses:

- **That fewer peers would be enough at 16 nodes.** With six peers and almost no spacing a request still spent 6.3 ms in its node,
  and the slowest machines' loops were 85% busy. The default placement was not tried at 32 nodes.
- **That the earlier tail was all the network's.** With 600,000 pages, about 2.5% of transactions at this rate must conflict on
  their page (computed, not measured), and a rerun doubles the latency. Then p99 is a rerun's.
- **That choosing the faster machines would bring p99 under 100 ms.** That run shared the hosts with the oracle's, and was the worst.
- **That ZGC would help the generators.** On four cores they fell behind. The parallel collector paused for 30 to 55 ms, and G1 with a
  goal of 10 ms for 5 to 9.

A cold client opened up to four lanes and kept them, each with its own connections, because the time of its writes counted as
load. Spaced writes no longer count. The first version subtracted that time before adding the step's, so a review could see a negative
load and close the only lane: 66 calls in 113 million failed in the first run of the oracle. No test covers that race, since it needs a
real network; the next run had no failure in 122 million.

## The same code on two networks

The first runs at 150,000 a second had an idle round trip of 2 to 3 ms, and about 5 under load. They had 32 nodes, 35 to 50 s of warm-up
and 120 s measured, and their generators already had a fixed heap.

| code | storage machines | generators | a second | p50 | p99 | longest | failed |
|---|---|---|---|---|---|---|---|
| `aac34ff` | 8 cores | 14 | 150,544 | 60 ms | **113 ms** | 0.6 s | 0 |
| `aac34ff` | the same cluster | 17, each held to one connection a node | 150,437 | 57 ms | **121 ms** | 0.6 s | 0 |
| `88b8f6f` | 4 cores, with other runs on the same hosts | 20 | 150,450 | 67 ms | **137 ms** | 3.5 s | 0 |
| `88b8f6f` | 4 cores, beside the oracle's run on 180 machines | 14 | 150,446 | 93 ms | **216 ms** | 30 s | **559** |
| the draft of `9192543` | half with 8 cores, half with 4 | 14 | 150,484 | 55 ms | 99.8 ms | 6.2 s | 0 |

Nodes took 265 to 340 µs of CPU and sent 3 frames for a commit. In the fourth run rounds were too slow for the hottest score, and its queue
outgrew the deadline. In the second, p99 was 74 to 102 ms in each of the first 53 seconds, and mostly above 100 ms from then on. We
suspected the removal of old versions.

After [the work on the tail](tail.md), new machines of the first row's shape gave a p99 of 45 to 49 ms. That looked like our gain, but their round trip was
1 ms. So the old code ran on them too, and then the new code with a delay:

| code | round trip | p50 | p99 | p99.9 | nodes' CPU a commit | nodes' pauses in 120 s |
|---|---|---|---|---|---|---|
| `cb22236`, three runs | 1 ms | 27 to 29 ms | 45 to 49 ms | 336 to 481 ms | 223 to 227 µs | 1,461 to 1,482 |
| `aac34ff`, one run | 1 ms | 28 ms | 46 ms | 395 ms | 224 µs | 6,162 |
| `cb22236`, one run | delayed to 3 ms | 53 ms | 75 ms | 412 ms | 213 µs | 1,472 |

**The gain was the machines' and the network's.** The new code collects a quarter as often, but with eight cores for a node the pauses were
about 2 ms anyway, and a node used about one core, so priorities had little to decide. A delay brings back most of the old median but not
the old tail. The new code has not run on the old hosts.

Every machine's `/proc` and every node's metrics were read each second, and collections were logged. What they showed:

- **No step when old versions begin to go.** The safe point reached the crawl's first writes about 25 s into each run. The median second's p99
  was 39 to 44 ms in the first 53 seconds, and 39 to 40 after them. The earlier step remains unexplained.
- **The bad seconds are the network's.** Most hit only one to five generators, by 200 ms or more. TCP's timeouts were counted in the last three runs. There was one
  in or just before 45 of the 46 seconds with a p99 over 100 ms, and 56 of the other 314. The kernel acknowledges for a slow process, and a
  thread that slept 20 ms at a time on each machine never woke 40 ms late. We did not find where the packets were lost or held.
  Twice, a few elections came with such a stall, and every generator then waited a second.
- **Some loops have a turn of 25 to 50 ms every 4.4 s,** in the same seconds on different nodes and in different runs. It adds about 14 ms to
  that second's p99. It does not follow checkpoints, splits, drains or merges. The loop waits hardly longer for a core then, and the row writer uses 30 to 35 ms more CPU.
  On `aac34ff` such turns came every 2.7 s, and only in the first minute.

## Third forwards without a fault

Slow networks and disks in the simulator gave none. Stalls of whole nodes did ([scale-stalls.patch](scale-stalls.patch), which also
prints each refusal's route). One kind was a gap in the design: handing a group back to its preferred leader changes no table, so no
fence covers it. The refusal travels back through that very node, which now serves the request. The others followed elections, and remain.

The same trace on 600 real nodes showed something else. In a bulk load, 152 clients' requests and 8,322 of the nodes' own were refused, in 35
buckets, nearly all during a move:

- The balancer had copied 2,841 replicas of an evenly hashed file. Sizes are a second old, and the file was doubling in seconds. It
  now waits while the data grows by a tenth in 3 s.
- A leader that had just handed over took itself for left behind, and guessed at the next leader. It now waits for the election.
- The busiest of those buckets had numbers divisible by 32. Of equally short keys the first in hash order became the primary, so every large
  transaction's primary, and every question about it, fell in the first hundredth of the hash space.

| bulk load at 600 nodes, and a crawl after it | clients refused a third | replicas copied | locks rolled forward |
|---|---|---|---|
| 0.1.0 (36 generator machines, load only) | 3,542 | not counted | 1,000,000 |
| With spacing, patience and the hand-back | 152 | 2,986 | 715,000 |
| With those three fixes too | 0 | 175 | 489,000 |

Each is one run, and the nodes' own refusals were not counted in the last. In the traced run there were 1,295 elections won in the load, against 1,443
hand-overs begun, so most changes of leader were planned. The last run had more stalls and three times the conflicts in its load; the cause is not known.

Locks that are rolled forward are not lost commits: a transaction that takes over 1.5 s is asked about, and the answer can overtake its
own secondary commits. The questions were the harm, ten a second from each of its buckets. They now come at doubling intervals.

## Slow is not silent

72 audits once caused 7 million forwards, as clients took slow nodes for dead ones. Each false alarm now adds 200 ms to a client's
patience, up to 2 s, and that wears off in 2 s for each. The audit also reads through one client, so that its reads share frames.
All 72 then finished. The wait after waking fell from 25 s to 9, but there were also twice the generator machines, warm nodes and no
name look-ups, so the shares of these changes are not known. Suspicions were not counted.

## Idle replicas

A profile showed no single cost: a third was the walk over all replicas at each heartbeat, a third their messages, and a quarter waking up.
Skipping acknowledgements would have saved about a tenth, and was not built. Buckets untouched for 5 s now skip every other heartbeat. The
benchmark's windows come while the JIT compiler still takes over 1% of a core, so the steady figure was taken separately.

## Relays

A relay sent one combined request in every turn of its loop, so the oracle's load would have grown with the number and the
speed of the relays. A dedicated relay now has at most two in flight. That was not compared with no limit.

Clients had three requests in flight, which capped 2,040 of them at 450,000 a second. With eight they reach 604,000, but the median rose from 14 ms to 27, most of it
spent between relay and leader: spacing makes the leader wait up to 4 ms before its confirmation round, and again before it answers 72 relays.

## The control group

At 3,000 nodes, losing one machine first cost 15,629 copies for 3,300 replicas; [the balancer](balancer.md) brought that to
about 6,100. The first reports of a new file of 800,000 buckets made one call of 1 to 6 s, so a change now records at most
8,192 entries; that was not timed again.

## Open

- At 150,000 a second, what takes a loop 25 to 50 ms every 4.4 s.
- The oracle's leader should space its relays apart from its followers.
- A row that all clients read sends all their packets to one machine.
- `verify` carries every value four times to one machine. Digests would do.
