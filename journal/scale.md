# Scale: what grows with the cluster, and what stopped us

The figures of today's product are in [docs/scale.md](../docs/scale.md). Separate machines were available for half an
hour, so every run there was made once, and little was tuned.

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
fast network. The next step is a floor that follows the measured round trip.

## Hot rows set a limit of their own

With ten scores a page, the hottest score was drawn 14 times a second in the first try, and a commit took 127 ms, so its
queue grew to seconds. `--scores` now gives a large run a large key space without loading its pages. Even with a billion
scores the hottest is drawn 14 times a second at 140,000, which a row cannot take at 188 ms a commit.

## Relays

A relay sent one combined request in every turn of its loop, so the oracle's load would have grown with the number and the
speed of the relays. A dedicated relay now has at most two in flight. This was changed before the run and not compared.

## The control group

At 3,000 nodes, losing one machine first cost 15,629 copies for 3,300 replicas; [the balancer](balancer.md) brought that to
about 6,100. The first reports of a new file of 800,000 buckets made one call of 1 to 6 s, so a change now records at most
8,192 entries; that was not timed again.

## Open

- Waking 2,016 clients opens 1.2 million connections, and latency suffers for 25 s. Stale images hardly matter beside that.
- 72 audits reading at once caused 7 million forwards and two time-outs. Probably clients took slow nodes for silent ones and
  asked followers, which adds traffic to a full network.
- Third forwards were refused in two runs with no injected fault. Elections were not counted in either.
- Loading at full speed left a million locks to be rolled forward by others, so secondary commits were late or lost.
