# Figures of earlier releases

These were in the manual. Those beside PostgreSQL, for a commit's cost and for failures are of 0.3.0. The others are of 0.2.0 unless they say otherwise; "this release" is one before 0.5.0.
*One machine* has 32 AMD EPYC cores, of which the servers had 12. [Performance](../docs/performance.md) has today's figures.

## Beside PostgreSQL

With 0.3.0 on one machine, five nodes commit **26,500 `crawl` transactions a second or more from 2,000 clients, with p99 within 50 ms.** That is 2.2 to 2.6 times
PostgreSQL behind PgBouncer. The systems took turns for three rounds, and each cell gives the rounds in order.

| | lhstore | PostgreSQL 18 | ratio |
|---|---|---|---|
| `crawl` a second, 2,000 clients | 27,011, 26,532, 29,311 | 11,361, 11,804, 11,443 | 2.38, 2.25, 2.56 |
| Its server CPU for a commit, µs | 349, 362, 334 | 560, 529, 554 | |
| The same on three nodes | 23,750, 25,954, 26,460 | | 2.09, 2.20, 2.31 |
| Its server CPU for a commit, µs | 278, 269, 259 | | |
| `crawl` a second, two clients against one pool | 47,797, 53,089, 43,569 | 13,859, 14,132, 14,185 | 3.45, 3.76, 3.07 |
| `hot` a second, closed loop | 13,159, 13,974, 13,337 | 12,952, 12,889, 12,264 | 1.02, 1.08, 1.09 |
| `read` a second, closed loop | 93,793, 106,617, 101,851 | 58,452, 48,772, 43,998 | 1.60, 2.19, 2.31 |
| One `crawl` on an idle cluster, ms | 2.90, 2.50, 3.06 | 1.41, 1.30, 1.37 | 2.06, 1.92, 2.23 times as long |

- The `crawl` rates were searched in trials of 5 s, on 200,000 pages that fit in memory. Such short trials favour both systems, since neither has begun to clean up.
  Those rates have not been held for minutes.
- So few nodes [coordinate](../docs/client.md#direct-or-coordinated) the commits of so many clients. A large cluster does not, and pays more for each.
- Offered its peak or more, a cluster falls behind. In two of the five-node searches, such a trial committed only half of its load for a second or two, and we have not found why.
- In `hot`, lhstore's p99 was 74 to 80 ms, against PostgreSQL's 10.

```sh
taskset -c 0-11 bin/lhstore cluster up --dir /tmp/lh --nodes 5     # a new one for 2,000 clients, and one for the rest
export LHSTORE_JAVA_OPTS="-XX:+UseZGC -Xms8g -Xmx8g -XX:+AlwaysPreTouch"
bench() { taskset -c 12-31 bin/lhstore bench "$@" --pages 200000; }
bench crawl --clients 2000 --warm-up 14 --seconds 5
bench crawl --warm-up 12 --seconds 5
bench hot --concurrency 128 --warm-up 6 --seconds 4
bench read --clients 4 --concurrency 1024 --warm-up 7 --seconds 3
bench crawl --concurrency 1 --warm-up 7 --seconds 2

compare="bin/compare --rounds 1 --pages 200000 --systems"
$compare pgbouncer --clients 2000 --warm-up 4 --seconds 5
$compare postgres --warm-up 3 --seconds 5
$compare postgres --workloads hot --concurrency 48 --warm-up 1 --seconds 4
$compare postgres --workloads read --concurrency 512 --warm-up 1 --seconds 3
```

## What a commit costs

| | measured | how |
|---|---|---|
| Frames, with 600 nodes and 2,000 clients | 35.5: 23.3 with clients and 12.2 between nodes | `bin/simulate scale --nodes 600 --speed 100 --spread 1 --round-trip 1 --seconds 1 --rounds 2`, second round |
| The client's CPU, in a process with 2,000 `Store`s | 353 µs coordinated, and 428 µs direct | One trial each at 20,000 a second on three nodes, with the load generator's own work |
| TLS | 435 and 322 µs of server CPU, against 290 and 343 without | Two pairs of closed loops with 2,000 clients, on a busy, shared machine. The first was on new nodes. |

## When a node fails

Five nodes and 300 clients shared five cores of a crowded machine, at 71 to 82% of their peak. No transaction failed in [three runs](longest-transactions.md).

| event | longest transaction, ms: best run | worst run |
|---|--:|--:|
| None | 151 | 274 |
| The oracle's machine goes silent | 791 | 1,294 |
| It gets a fifth of the CPU | 2,359 | 3,162 |
| Every node is restarted in turn | 1,270 | 4,555 |

The next figures are for 2,000 clients, on an earlier build that noticed silent and starved nodes later, with one more node dead throughout. No transaction failed. On one machine, five nodes ran at 9,000 a second, which was 70% of the peak that a search found there. The worst of three runs is shown.
On separate machines, seven nodes with 4 cores ran at 8,400 a second, once. That kept them 88% busy, with a p99 of 130 to 175 ms before any fault, so each stall left a long queue at the hottest row.

| event | one machine: longest transaction, ms | p99 is back after | separate machines: longest, ms | p99 is back after |
|---|--:|--:|--:|--:|
| The process that leads the oracle and some buckets is killed | 260 | 2 s | 1,172 | 4 s |
| It is paused, as when its machine goes silent | 1,057 | 2 s, but 5 s in one run | 1,212 | 2 s |
| Every node is restarted in turn | 274 | | 5,079 | |
| A node gets a fifth of the CPU | 4,620 | 8 s | 4,129 | 6 s |
| It gets 100 ms of delay | | | 2,261 | 4 s |
| It loses 5% of its packets | | | 762 | 4 s |
| Its disk does 100 operations a second | | | 1,212 | At once |

On one machine, p99 during the restarts was 44 to 63 ms, against 16 to 19 before them. The starved node there led the oracle, and `status` named it after 2.8 to 5.9 s.
On separate machines, each slow node was named within 3 s.

```sh
bin/lab failover --server-cores 0-11 --memory 4GiB --stores 2000 --pages 200000 --settle 8 \
  --faults kill_oracle,pause_oracle,restart_all,starve_oracle
```

With 22,000 buckets on each of three nodes, a restart at 1,000 a second held transactions for up to 6.5 s, in one run. Keep a node's buckets in the hundreds or low thousands.

## Observers

The [example](../examples/README.md) indexed Debian's manuals of the JDK, Python and PostgreSQL: 11,834 pages with 353,156 links. Three nodes ran on one machine, three times.

| | pages a second |
|---|---|
| One worker process with 64 threads, on a new cluster | 1,059 to 1,136 |
| The same on a warm cluster | 1,463 to 1,645, or 420 to 490 for each second of server CPU |
| The example of 0.1.0, which counted links in the page's own transaction | 193 to 219 |
| `lhstore bench index --concurrency 256`, which parses no HTML | 3,100 to 4,000 |

At half of that last rate, a page's observer had committed within 28 to 38 ms of the page's arrival, at p99.

## Backup, restore and scans

Each node had 2 cores of its own and 356 MiB of data, which fitted in memory. These are one or two short runs each, on a cluster with no other load unless stated.

| | 5 nodes | 20 nodes |
|---|---|---|
| Backup, to each node's own disk | 38 MB/s a node | 48 MB/s a node |
| The same beside `crawl` at 10,500 a second | | 7 MB/s a node |
| Backup to S3 on one machine | 17 s | 47 s |
| Restore of 32 million keys (560 MiB a node) from a copy on each node's disk, with the check | | 12.5 MB/s a node |
| `verify` | 13 s | 20 s |
| `export` of 21 million keys in 20 parts at once | | 14 to 27 s a part |

On one quiet machine of 32 cores, in three runs each:

| | |
|---|---|
| Restore of 560 MiB a node, on three nodes of 2 cores each | 30 to 35 MB/s a node |
| Full backup of 10 GB, from four nodes with one replica | 26 s at first, and then 10.5 s |
| Incremental backup, with 1.1% of that changed | 1.5 to 1.9 s, of which 1.2 s is the command's start |

Beside the backup on 20 nodes, `crawl` kept its rate. Its p99 was 107 to 194 ms in each second, against 102 to 174 before.

*Extrapolated* to 40 TB on 600 such nodes, with a target that keeps up, a backup takes 25 minutes on an idle cluster and 3 hours under load. A restore takes under 2 hours.

## Single calls

`bin/lab sizes --memory 2GiB`, once, with the nodes and the client sharing one machine of 8 cores.

| | at a tenth of the size | at full size |
|---|--:|--:|
| 1,000 commits of one small value, one after another | 0.64 s | 3.2 s |
| 1,000 gets of one | 0.24 s | 0.88 s |
| Ten puts of 8 MiB | 0.19 s | 0.77 s |
| Ten gets of 8 MiB | 0.07 s | 0.32 s |
| A commit of 100,000 keys | 0.27 s | 1.8 s |
| Getting them in one call | 0.30 s | 1.8 s |
| Writing a row of 1,000,000 columns | 1.2 s | 6.8 s |
| Listing it | 0.39 s | 2.4 s |
| Scanning all of the above | 0.75 s | 2.8 s |
| Verifying it | 0.52 s | 3.2 s |
| Killing all nodes after 400 MB of writes, and restarting until healthy | 4.3 s | 8.9 s |

## Splits and dead workers

These [experiments](../docs/internals/benchmarks.md#experiments) ran on such a machine too, which their nodes and load kept short of CPU.

| | measured |
|---|---|
| 2,000 clients wake 305 splits stale (once) | Their first second had 99.6% of the commits of current clients. No request needed a third forward. This release has been run only beside other load, where that share was 18 to 117%. |
| Buckets split and move under 20,000 locks (this release, three runs at once on 10 cores each) | The longest `crawl` transaction took 0.7, 0.8 and 0.9 s. None failed. |
| Workers die on the hottest row, one every 3.6 s (0.2.0, once) | The row's next commit came within 2.5 s. The longest transaction in its queue took 11 s. |

## TLS

TLS adds about a tenth to the servers' CPU on `crawl`: 864 against 783 µs a commit, and 981 against 879 in a second run.
Each run had two clusters of three 512 MiB nodes side by side on one overloaded 32-core AMD EPYC VM, one of them from
`cluster up --tls`, under `bench crawl --pages 100000 --rate 3000`. The JIT compiler's time is left out. Batches are small
at that rate, so both figures are far above a busy cluster's.

## From the manual, before 0.7.0's release

Figures that name no version are of 0.5.0 or earlier. In 0.6.0, an import [took 2.4 times as long](costs-0.6.0.md), and a crawl's p99.9 was 1.5 times as high.

### Other work

These are closed loops or single commands on such a cluster. Those of 0.7.0 are [medians of three runs of 6 s](costs-0.7.0.md#other-workloads) on small data, shortly before the release.
The others [ran once](held-rates.md), with four cores for the client, while other work used the disk and the rest of the machine.

| | result | p99, ms | server CPU, µs each | client CPU, µs |
|---|---|--:|--:|--:|
| `crawl --begin`, 200 clients, 384 at once, 0.7.0 | 17,204 a second | 43 | 293 | |
| `crawl` with [direct commits](../docs/client.md#direct-or-coordinated), as in a large cluster, 2,000 clients, 384 at once, 12 s | 7,472 a second | 83 | 416 | 313 |
| `hot --pages 20000 --concurrency 128`, 0.7.0 | 14,103 a second | 64 | 313 | |
| `crawl` beyond memory: 1,500,000 pages on nodes of 512 MiB, two clients, 45 s | 7,046 a second | 126 | 611 | |
| Observers: `index --concurrency 128`, 0.7.0 | 2,447 pages a second; 0.6.0 did 2,890 | 164 | 2,202 | |
| `import` of five million keys with values of 100 bytes | 13.8 s | | 14 | |
| `scan` of those, and then `export` | 7.3 and 5.5 s | | 7 and 3 | |

One `crawl` at a time took [2.2 ms on average](lone-commit.md#the-polling-was-taken-out-again) in one run, and had a p50 of 3.7 ms in another, on a busier machine. PostgreSQL's p50 was 1.5 ms, alone on its machine.
Three idle nodes used 0.17 of a core together.

Backup, restore, TLS and large values have been timed only on [earlier releases](earlier-figures.md).

### What a commit costs

| | measured | how |
|---|---|---|
| Round trips | [6 for an update, and 2 for a read](../docs/internals/commit.md#what-it-costs) | `RoundTripsTest` |
| Reads of one key by 2,000 clients, beside 19 commits of it a second | 232,000 to 257,000 a second with five in a snapshot, and 123,000 to 135,000 with one | [Nine nodes and three relays, of one core each](shared-reads.md#evidence) |
| The nodes' time, with 3,000 nodes, 10,000 clients and 750,000 commits a second | Simulated for 0.3 s. The median node is 50% busy and the oracle 25%. One node is over 70%, since 1% of the transactions read one row. | [A tree of relays](relay-tree.md#measured) |

### On separate machines

This is one run of [`bin/lab full-load`](../docs/internals/benchmarks.md#the-full-load), without TLS, on unequal virtual machines with a loaded round trip of 3.1 ms. Forty of 8 cores each ran one node of 15 loops, and five of 4 cores were control nodes and relays.
Thirty of 6 cores each ran one [link agent](../docs/link.md), and 67 clients in one JVM. The clients woke 301 splits stale. Under the load 6,738 buckets split, workers died in their commits, the oracle's leader was killed, and a machine was lost.
The data fitted in memory. It was a build from shortly before this release.

| | for ten minutes | then for one | a bare program with the same messages and syncs |
|---|--:|--:|--:|
| Commits a second | **149,986** | 194,274 | 150,000 |
| Wrong answers | 0 | 0 | |
| Failed or dropped | 1,039 | 1,175 | |
| p50 and p99, faults included, ms | 136, 1,221 | 157, 2,048 | 89, 195 |
| CPU for a commit in nodes, agents and workers, µs | 920, 143, 412 | | |

The run missed its limits on latency and failures. One workers' machine lost two thirds of its cores to its host, and made most of the p99; on the median one it was 261 ms.
And the hottest row was offered 11 commits a second and took about 9, so some of its transactions timed out. Use a counter for a row that is written so often.
[The journal](where-the-time-goes.md) shows where the time went, and has [an earlier run](full-load.md#the-whole-again) on quieter hosts in which nothing failed.

```sh
bin/lab full-load --hosts ALL --me HOST --control 3 --relays 2 --servers 40 --loops 15 --worker-machines 30 --memory 20GiB \
  --pages 8000000 --buckets 8192 --rate 150000 --concurrency 24000 --seconds 600 --surge-seconds 60 --set disk-reserve-bytes=136MiB
```

The last option is the default for those machines' disks of 32 GiB, whose file system claimed to be larger. Control nodes and relays had `--memory 4GiB`.

Offered a million a second for three minutes, 128 such storage machines of three loops [committed about 620,000](full-load.md#a-million), from 2,106 clients on 117 more. The rest were dropped, about 3,700 failed, and the closing audit was cut short.

### A standby

In one run on a noisy host, at 70% of the source's peak and with 80 ms between the sites, the standby was 3.3 s behind at the median and 4.8 s at most. Meanwhile 12,252 of the source's transactions failed or were dropped. Promotion took 3.6 s.
The source's own peak moved between 7,400 and 15,100 a second there, so what a standby costs is not known. The [journal](standby.md#under-load) has the details.

### When a node fails

Five nodes on six cores served 2,000 clients at 70% of the highest rate that kept p99 within 50 ms. That was 1,250 to 2,280 a second, a quarter of their closed loop at most. No transaction failed.

| three runs, side by side | longest transaction, ms |
|---|---|
| No fault | 59 to 86 |
| The oracle's node gets a fifth of its CPU | 182 to 373 |
| It goes silent. p99 is back after 2 to 5 s. | 586 to 672 |
| Every node is restarted in turn | 210 to 369 |

```sh
bin/train
taskset -c 6-9 bin/lab failover --server-cores 0-5 --memory 4GiB --stores 2000 --pages 200000 --settle 8
```

One run at 64% of the closed loop had 487, 762 and 754 ms. On cores that other work crowds, [they take seconds](longest-transactions.md).

A calm cluster filled a new node with 1.1 GB at 138 MB/s, in one run. By [extrapolation](../docs/sizing.md#repair-and-growth), a lost server of 200 GB is then repaired in under three minutes.
Under load copies slow down, and it can take up to an hour. While an eighth node was filled on a quiet machine, p99 was [two to three times its calm value](copies-for-a-process.md#open).

### Overload

Three nodes on three cores of a busy machine were offered twice their peak of 7,448 a second for a minute, by 2,000 clients (`bin/lab overload --nodes 3 --memory 2GiB --stores 2000 --pages 50000`). In that one run they committed 110% of the peak, and 88% in the worst 5 s.
No transaction failed, the longest took 22 s, and the generator dropped what it could not start.

In [single runs of 35 s](shares.md#why-floods-lost-a-third), 2,000 clients kept 87 and 97% of the peak with coordinated commits, 124% with direct ones, and 96% through a link agent. The worst 5 s had 73%.

Beside a [batch job](../docs/sharing.md), an export, an import or a backup, a crawl's p99 rose from about 21 ms to between 23 and 37, in [one run each](shares.md#beside-other-work). The same job at normal priority made it 475.

A [hot row](../docs/client.md#hot-rows) commits once for each commit latency, so its queue grows while commits are slower than its writers arrive. What waits beyond its timeout fails.

### Serializable transactions and queues

Three nodes with 4 GiB each, on parts of one machine. Serializable runs came first, on the colder nodes.

| `lhstore bench` | cores for nodes and generator | a second |
|---|---|--:|
| `robots --concurrency 64 --serializable`, three runs of 10 s | 5 and 3 | 9,400 to 14,300: 76 to 87% of snapshot isolation |
| `crawl --pages 20000 --clients 200 --concurrency 128 --serializable`, the same | 5 and 3 | 5,300 to 6,200: 90 to 99% |
| `queue --clients 200 --concurrency 200`, alone on a machine, once for 20 s | 18 and 14 | 7,900 items |
| The same, in three runs of 32 s | 10 and 6 | 6,700 to 7,700 items |
| The same with `--rows 128`, once | | 9,980 items |
| The same with `--batch 1` and 16 or 256 rows, once each | | 3,100 or 4,200 items |

Each item there is claimed, and then finished and replaced in a transaction of its own.
