# Scale

*The runs and targets of the first release, as they were published. Current figures are in [the manual](../../docs/performance.md).*

lhstore is meant for 600 nodes, 2,000 workers and 150,000 transactions a second, with room for five times that. No check in
any run on this page was wrong.

| goal | result |
|---|---|
| 150,000 `crawl` transactions a second for two minutes, while splitting | Met on 32 machines, in every run. |
| The same with p99 within 100 ms | Met: 45 to 49 ms at a round trip of 1 ms, and 75 ms at 3 ms. It [depends on the network](#what-makes-the-tail), and was missed on other hosts. |
| 600 nodes on 150 machines and 2,000 clients through stale images, splits and moves under locks, dying workers, an oracle failover and a lost machine | Met at 30,000 a second. Nothing failed, and the audit and `verify` are complete. |
| Throughput per core at 600 nodes is 80% of that at 20 | 101% at 50 transactions a second for each node. **Missed at saturation:** 37 to 80%. |
| 2,000,000 timestamps a second, batched | Met: 3,321,000, on one machine, with 0.1.0. |
| 600,000 timestamp requests a second from 2,000 clients | Met narrowly with no fault: 604,000. **Missed** across ten failovers: 512,000 on average. |
| Ten oracle failovers, each under 2 s | Met: 1.04 s at most. |
| A node with 1,000 idle replicas uses under 5% of a core | Met once its code is compiled: see [its footprint](footprint.md). |
| The control group's work is bounded at 3,000 nodes and 800,000 buckets | Met, with modelled nodes. |

**Hardware.** AMD EPYC virtual machines on shared hosts, with 4 cores unless stated and 4 GiB a core. Processors differ by up to
a factor of two. Unless stated, the idle round trip is 2 to 3 ms, and under load about 5 ms. Traffic passes through a software
tunnel, without TLS, which takes about a core and on those hosts queues beyond some 10,000 packets a second. So these figures say
much about packets.

## How packets are saved

A node or a client lets frames gather between two flushes: for an eighth of a round trip for each connection that it last
wrote to, and for at most two round trips or 4 ms. The round trip is that of the connection's TCP handshake. Within one
machine, under 0.25 ms, or without Linux's epoll, nothing waits. A node spaces its peers and its clients apart.

The fewer connections, the shorter the wait. So run one `Store` for each worker process. A file that starts with one bucket for
each node (`init --buckets`) begins with about six peers a node instead of up to 28; the price is that fewer nodes share a repair.

## 150,000 transactions a second

32 storage nodes on machines with 8 cores, three control nodes and 14 generators, each on its own machine, on `cb22236`. The idle
round trip was about 1 ms: 0.6 to 1.9, by generator. Each run has a new cluster with default settings, and is an open loop of 120 s
after 40 s of warm-up. The file splits from 365 buckets to 412 in those 120 s.

```sh
lhstore node --memory 8GiB --insecure ...     # three of them with --role control
lhstore init --buckets 32 --bucket-size 64MiB --cluster ...

# On generator I. START is the same Unix time on all of them, 20 s after the load.
export LHSTORE_JAVA_OPTS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch -XX:MaxGCPauseMillis=10 -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders"
crawl="lhstore bench crawl --pages 10000000 --scores 1000000000 --clients 1 --shard $I/14"
$crawl --load-only
$crawl --rate 10750 --warm-up 40 --seconds 120 --seed $SEED --start-at $START --result $I.gz

# On one machine, with all 14 files.
LHSTORE_JAVA_OPTS="-Xms12g -Xmx12g -XX:+UseParallelGC" lhstore bench merge *.gz
```

Give the generators a fixed heap, touched at the start, as here. One that grows during a run stalls them, which counts as latency.

| seed | round trip | a second | p50 | p99 | p99.9 | longest | worst generator's p99 |
|---|---|---|---|---|---|---|---|
| 60101 | 1 ms | 150,516 | 28 ms | **45 ms** | 342 ms | 1.9 s | 52 ms |
| 60202 | 1 ms | 150,492 | 27 ms | **46 ms** | 336 ms | 1.1 s | 58 ms |
| 60303 | 1 ms | 150,484 | 29 ms | **49 ms** | 481 ms | 1.4 s | 342 ms |
| 60505 | delayed to 3 ms | 150,477 | 53 ms | **75 ms** | 412 ms | 1.1 s | 168 ms |

No transaction failed or was dropped. Each run made 119.5 million checks, including the [audit](../../docs/internals/benchmarks.md#workloads) of all
commits across the generators. The loops of the storage nodes were 28 to 57% busy.

### What makes the tail

| part | cause |
|---|---|
| The median | A transaction is about 20 network hops deep. Each millisecond of round trip adds about 12 ms. |
| p99 | At a round trip of 1 ms, p99 is 37 or 38 ms in an ordinary second. It is about 51 ms in the seconds when some node's loop has a turn of 25 to 50 ms. Those come 4.4 s apart, and their cause is not known. |
| p99.9 and the longest | Stalls of the network. In 8 to 20 seconds of a run p99 is over 100 ms, and up to 1 s. Where TCP's retransmission timeouts were counted, they came with all 32 such seconds, and with 31 of the 208 others. |

No collection paused a node or a generator for more than 11 ms, no turn of a loop took over 50 ms, and one sync of a log did.

So p99 holds only while the network's stalls touch under 1% of transactions. On hosts with a round trip of about 5 ms under load,
[`aac34ff` missed the target](../scale.md#the-same-code-on-two-networks), though on these hosts it is as fast as `cb22236`.

The hottest score is drawn 15 times a second, and a row commits once in a round of reads and writes. When rounds are slower than that,
its queue outgrows the deadline, and transactions fail. A row that hot needs the [counter recipe](../../docs/client.md).

On the slower hosts, 16 nodes with 8 cores carried 120,000 a second at a p99 of about 140 ms, with the slowest machines' loops over 90%
busy. No size between 16 and 32 was tried.

## From 5 nodes to 600

Nodes have 2 GiB, four to a machine (one, at five nodes). Each has 3.3 clients and 2,000 pages, in buckets of 768 KiB, so the
file splits throughout. From 20 nodes up, the control nodes are apart and are not counted.

At 50 transactions a second for each node, per core that the nodes' processes used:

| nodes | machines | a second | per busy core | to 20 nodes | p50 |
|---|---|---|---|---|---|
| 5 | 5 | 253 | 169 | 89% | 22 ms |
| 20 | 5 | 987 | 190 | 100% | 31 ms |
| 600 | 150 | 31,393 | 192 | 101% | 46 ms |

At saturation, with four transactions at once from each client for 25 s, per core of the storage machines:

| nodes | cores | a second, in each run | per core | p99 |
|---|---|---|---|---|
| 5 | 20 | 2,253 and 1,919 | 113 and 96 | 53 and 54 ms |
| 20 | 20 | 2,569 and 4,084 | 128 and 204 | 301 and 117 ms |
| 80 | 80 | 11,567 | 145 | 188 ms |
| 600 | 600 | 61,555 and 45,731 | 103 and 76 | 1,057 and 1,147 ms |

The second runs at 5 and 20 nodes were on the same, warmer, clusters; those at 600 were on two new ones. At 600 nodes no two of a
client's requests share a frame (653,619 requests went in 651,878 frames), and both kinds of machine took in about 14,000
packets a second, which is the tunnel's limit. The busiest node's loop was about three times as busy as most. One policy row
is read by 3% of all transactions, which would explain that and the long tail.

## Failures at 600 nodes

600 storage nodes, 5 control nodes and 6 relays on `5254beb`, with 2,016 clients in 72 processes on 72 more machines. They offer
30,240 `crawl` transactions a second for 130 s. `init` took 16 s.

| time | event | outcome |
|---|---|---|
| 0 s | All clients wake about 880 splits stale, with no connection to most nodes | The full rate from the second second. While 1.2 million connections open, p99 is up to 3 s; it is under 200 ms after 9 s. |
| throughout | About 850 more splits, while 300 transactions [hold 300 locks each](../scale-held-locks.java), each in one bucket | 65 of their buckets split and 5 moved. Half commit and half roll back at the end, all correctly. |
| 54 to 69 s | Eight `bank` workers, each with 8 transfers at once, are killed | Two surviving workers' 32,000 checks are right, and they wait 1.6 s at most. |
| 59 s | The oracle's leader is killed | One second at a quarter of the rate, made up in the next. |
| 106 s | A machine is destroyed | The rate holds, and p99 is 450 to 720 ms for 4 s. Its replicas are rebuilt. |

3,934,355 transactions committed, none failed and none was dropped. Outside those events, p99 was about 90 ms. Of 59.7 million
requests, 206,083 were forwarded once, 10 twice, and none was refused a third forward. The audit across all generators made
38 million checks, and `verify` compared 15.5 million keys in 5,948 buckets in 69 s.

Loading 1.2 million pages into a new 600-node cluster from 72 generators overloads it. On `aac34ff` no client was refused a third
forward in that, but nodes rolled 490,000 locks forward, since transactions outlasted the 1.5 s after which a lock is asked about.
A node that stalls for longer than the election timeout can still cause such a refusal, which the client retries.

## The oracle

Five control nodes, 72 relays and 144 generators, each on its own machine, with 2,016 clients, on `aac34ff`:
`lhstore bench oracle --clients 14 --rate 6300 --seconds 135 --shard I/144`.

| | |
|---|---|
| Timestamps a second | 907,000, with none failed; p50 30 ms |
| Requests a second, counted by the relays | 604,000 in 8 s without a fault; 512,000 over 118 s with the failovers |
| CPU | 0.27 of a core on each relay |
| Longest wait in each of ten failovers (four pauses, three partitions, three kills) | 0.76 to 1.04 s |
| Out of real-time order among one generator's clients | None |
| Repeats | None within a generator, nor across all of them in a sample of one millisecond in ten |

A client has at most eight requests in flight and combines what waits, so slower answers mean fewer requests for the same
timestamps. On one busy 32-core machine, five nodes of 0.1.0 gave 3,321,000 timestamps a second to `--batch 1000 --concurrency 8`.
Without relays they answered 51,000 single requests a second, at 24 µs each.

## Messages as the cluster grows

`bin/simulate scale --nodes N` runs the production node and client code on a simulated network (0.4 ms round trip, 0.5 ms
for a log write). For each node there are 3.3 clients and 250 crawl-shaped transactions a second, on uniform keys with
small values. Processors take no time, and every read is checked. The figures here and in the next section are from 0.1.0.

| storage nodes | clients | frames a commit, with clients | between nodes | idle frames a second from a node | p99 |
|---|---|---|---|---|---|
| 5 | 16 | 21 | 33 | 65 | 6.9 ms |
| 20 | 66 | 25 | 40 | 204 | 7.0 ms |
| 80 | 266 | 26 | 39 | 221 | 7.9 ms |
| 600 | 2,000 | 26 | 36 | 226 | 7.8 ms |

From 20 nodes up, nothing in the table grows, since a node has at most 32 peers. At this rate for each node and client,
hardly any two messages share a frame: about 62 frames a commit is the cost with no batching at all.

The run with 600 nodes on 150 machines takes ten minutes, and is given a 16 GiB heap:

| phase | commits | failed | forwarded once, twice, refused | longest wait |
|---|---|---|---|---|
| All clients wake 506 splits stale, at 150,000 a second for 0.5 s | 75,000 | 0 | 1,842, 0, 0 of 1,127,756 | 16 ms |
| The next 0.5 s | 75,000 | 0 | 63, 0, 0 | 15 ms |
| At 15,000 a second for 5 s: 200 workers die mid-commit, the oracle's leader crashes, and a machine is replaced | 75,000 | 0 | 6,676, 0, 0 | 1.3 s |

The file grows from 4,602 to 5,998 buckets meanwhile. At the end every bucket has three equal replicas, no lock is left,
and none of 705,192 reads was wrong.

## The control group

`bin/simulate control` drives the real controller with 3,000 modelled nodes (four to a machine, three zones) and 800,000
buckets of 205 MiB. It times the controller and the table, not the network or Raft.

| phase | time to rest | of one core | table versions a second | replicas copied |
|---|---|---|---|---|
| Quiet | | 14% | 0.03 | 0 |
| A new leader, until its first change is committed | 0.3 s | 99% | | 0 |
| 3% more data at once: 23,000 splits | 169 s | 12% | 1.4 | 305 |
| A machine with 3,300 replicas is destroyed | 13 min | 12% | 2.4 | 6,182 |
| A machine joins | 64% full after an hour | 13% | 1.3 | 2,948 |

The model copies each replica at 16 MiB/s; raise `moves-per-node` to fill new machines faster. The longest call in these
phases took 340 ms, garbage collection included, on a busy machine. A client's table of 823,132 buckets is 15.8 MiB on the
wire and 24.4 MiB in memory.

Every node reports five times a second. The election comes on top of a failover, and takes about a second. Transactions do
not need the control group: `LeaderFaultsTest` stops it under load.

## Sizing for 40 TB

Measured, on data that fits in memory:

| | |
|---|---|
| Nodes' CPU for a commit, at 4,700 a second for each node, from 14 clients | 213 to 227 µs |
| The same at 140 to 200 a second for each node, with 3.3 clients a node | 1.7 to 2.5 ms |
| The same at 50 a second for each node, where fixed costs count | 5.2 ms |
| Frames that nodes send for a commit | 4 to 5 at the first of these loads, and 51 at the last |

Extrapolated, for 600 nodes, 2,000 workers and 150,000 transactions a second. No run had that size and that rate together.

| | |
|---|---|
| Buckets | 186,000, or 930 replicas a node |
| Disk | 200 GB a node before compression; allow twice that for old versions, compaction and repair |
| Processor | 0.7 of a core a node, without disk reads; allow two |
| Network | 12,000 frames a second from each node, and 2,000 client connections to it |
| Table | 6 MiB in each client |
| Control group and oracle | Five nodes with `--role control`, on different machines |
| Relays | One for every 20,000 timestamp requests a second: 15. Below that rate, none. |
| Rebuilding a node | At least 2 minutes: 200 GB from 28 neighbours at 64 MiB/s each |

A commit is far cheaper on a busy node than on an idle one, because messages and log writes are shared. So use as few nodes
as the data allows.
