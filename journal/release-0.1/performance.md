# Performance

*The runs and targets of the first release, as they were published. Current figures are in [the manual](../../docs/performance.md).*

On 12 server cores, with three replicas and fsync on, lhstore holds **34,000 `crawl` transactions a second for two minutes with p99 within
50 ms, which is 3.3 to 3.6 times PostgreSQL**, in the two quietest of seven rounds. It needs its cores: while the host took them away, the ratio fell
as low as **1.5**. In trials of 10 s it does 36,000 to 44,000. PostgreSQL answers sooner at light load.
No check in any run on this page was wrong. [benchmarks.md](../../docs/internals/benchmarks.md) describes the workloads, the rate search
and the peers' settings.

| target | result |
|---|---|
| `crawl`: 2 times the best peer, with p99 within 50 ms | [For two minutes](#for-two-minutes), met in three rounds of seven, which include the two quietest. **Missed in four**: 1.51 at worst. For ten seconds, met in three of three, with 3.11 at worst, and **missed in one of three** on the second machine: 1.80. |
| `crawl`: the goal of 4 times | **Missed.** [The profile](../tail.md#what-is-left) says where the time goes. |
| One `crawl` transaction on an idle cluster takes at most twice PostgreSQL's time | Met in four rounds of seven: 1.48 to 1.73 times. **Missed** in three with a busy host: 2.08 to 2.68. |
| `hot`: the best peer's best rate, with 2 times as the goal | Met in three rounds: 1.20 to 1.24 times. **Missed** in one on another day, with a busy host: 0.97. The goal is **missed**: [one row](../hot-rows.md) sets the pace. |
| `hot`, 512 at once: 90% of its own peak, p99 within 250 ms, and no transaction starves | Met in those three: 97% or more, 163 to 183 ms, and the longest took 253 ms. **Missed** in the fourth: 256 ms. |
| `read`: the best peer's rate | Met in three rounds: 1.20 to 1.46 times. **Missed** in one on another day: 0.87. |
| 10,000 increments a second on one counter | Met. [Reading it](#one-counter) then takes seconds. |
| Data five times the memory | Met. See [large-data.md](large-data.md). |
| Failover, overload and large inputs | **Failover misses** some of its limits. See [benchmarks.md](failover-overload-sizes.md). |

## `crawl`

1,000,000 pages. The search finds the highest rate that keeps p99 within 50 ms for a whole trial. It steps down at each
miss and never back up. CPU is that of all servers for one commit. *Idle* is the median time of one transaction at a time.

### For two minutes

These runs, on `308c7c8`, include the nodes' first merges, which take about a minute. **PostgreSQL had trials of only 10 s**, which favours it.
*Stolen* is the time that the VM's cores waited for the host during each system's turn.

| round | lhstore's rate | a second | p99, ms | CPU, µs | PostgreSQL: a second | ratio | stolen, s: lhstore; PostgreSQL | idle, ms: lhstore; PostgreSQL |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | searched | 19,325 | 43.0 | 350 | 8,081 | 2.39 | 459; 40 | 4.67; 3.10 |
| 2 | searched | 10,866 | 34.6 | 553 | 7,192 | **1.51** | 650; 170 | 4.77; 1.94 |
| 3 | searched | 20,695 | 35.8 | 340 | 12,366 | **1.67** | 266; 4 | 4.13; 1.99 |
| 4 | fixed | 34,023 | 33.3 | 263 | 10,198 | 3.34 | 36; 15 | 3.63; 2.45 |
| 5 | fixed | 33,990 | **165** | 256 | 5,414 | none | 757; 200 | 6.78; 2.53 |
| 6 | fixed | 33,991 | **64.3** | 271 | 8,699 | none | 71; 28 | 4.77; 2.94 |
| 7 | fixed | 34,020 | 43.3 | 263 | 9,555 | 3.56 | 16; 4 | 5.18; 2.99 |

One bad minute takes a search down many steps, which is why the later rounds have a fixed rate. One more run, at 30,000 a second and with no
peer, had a p99 of 28.2 ms. After round 7, etcd did 2,071 a second, and the first version 756, with 313 s stolen.
[The journal](../tail.md#three-more-causes) has the profile of the slow seconds.

### For ten seconds

After 90 s of full load, or 20 s for PostgreSQL. On `285a2e7`:

| round | system | a second | lhstore's ratio | p99, ms | CPU, µs | idle, ms |
|---|---|--:|--:|--:|--:|--:|
| 1 | lhstore | 36,413 | | 48.4 | 267 | 3.62 |
| | PostgreSQL | 11,705 | **3.11** | 41.0 | 745 | 2.02 |
| | etcd | 2,462 | 14.8 | 29.1 | 2,861 | 5.28 |
| | [lhstore's first version](../baseline.md) | 4,923 | 7.4 | 17.2 | 1,626 | 11.33 |
| 2 | lhstore | 44,038 | | 43.8 | 216 | 3.44 |
| | PostgreSQL | 12,008 | 3.67 | 45.8 | 705 | 1.77 |
| 3 | lhstore | 41,714 | | 47.6 | 241 | 2.50 |
| | PostgreSQL | 12,915 | 3.23 | 40.2 | 648 | 1.39 |

![p50 and p99 of crawl against offered load, for lhstore and PostgreSQL in three rounds and etcd in one](latency.svg)

Points below a round's rate are runs of 2 s. Those above it are trials that ended once they could no longer pass.

On the second machine, on `cb22236`. It waited 195, 243 and 73 s for its host's CPUs during lhstore's turns, and 7 s during the others'.

| round | lhstore: a second | PostgreSQL | ratio | etcd | the first version | ratio | idle, ms: lhstore | PostgreSQL |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 24,630 | 11,836 | 2.08 | 3,666 | 7,437 | **3.3** | 3.38 | 1.52 |
| 2 | 25,469 | 14,181 | **1.80** | 3,011 | 2,360 | 10.8 | 2.99 | 1.47 |
| 3 | 45,027 | 15,288 | 2.95 | 2,257 | 6,861 | 6.6 | 2.83 | 1.27 |

etcd had 50,000 pages, and trials of 4 s.

## `hot` and `read`

300,000 pages, in closed loops of 6 s after 20 s of warm-up, on `95e7beb` and a third machine. Each system's rate is that of its best concurrency.
The machine waited 39 to 152 s for its host's CPUs in PostgreSQL's turns and 5 s in lhstore's, which flatters the ratios: on a quieter
day PostgreSQL did 14,800 to 15,400 in `hot`.

| workload | round | lhstore: a second | at once | p99, ms | PostgreSQL: a second | at once | p99, ms | ratio |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `hot` | 1 | 15,828 | 128 | 46 | 12,808 | 48 | 10 | 1.24 |
| | 2 | 16,176 | 256 | 87 | 13,465 | 512 | 45 | **1.20** |
| | 3 | 15,617 | 128 | 46 | 12,554 | 512 | 52 | 1.24 |
| `read` | 1 | 68,595 | 512 | 11 | 47,128 | 512 | 15 | 1.46 |
| | 2 | 68,619 | 512 | 11 | 57,163 | 512 | 11 | **1.20** |
| | 3 | 68,946 | 512 | 11 | 54,261 | 512 | 12 | 1.27 |

lhstore needs more transactions at once to get there: with 48 in `hot`, or 96 in `read`, it has 50 to 60% of PostgreSQL's peak.
One `read` at a time takes 0.8 ms, against 0.3.

| `hot` with 512 at once | a second | of the peak | p99, ms |
|---|---|---|---|
| lhstore | 15,777, 15,849, 15,180 | 100, 98, 97% | 163, 182, 183 |
| lhstore, in the 2 s straight after the warm-up | 15,423, 15,968, 13,805 | 97, 99, **88**% | 168, 164, 186 |
| PostgreSQL, behind its pool of 48 | 12,600, 13,465, 12,554 | 98, 100, 100% | 50, 45, 52 |

One more round, on `308c7c8` and the machine of the two-minute runs, missed both targets. In `hot`, lhstore did 9,940 a second with a p99 of 256 ms and
PostgreSQL 10,282, with 143 s stolen over both turns. In `read` they did 49,350 and 56,670, with 27 s stolen. One `read` at a time took 1.5 ms there, so 512 at once did not keep
lhstore busy. With 1,024 it did 58,443 and 59,816, in turns with `f3e9778`, which did 46,151 and 55,523.

## One counter

`lhstore bench counter --rate 10000 --seconds 20`, three times in a row on one cluster of `95e7beb`, held the rate with no rerun and the right
totals. p99 was 23, 36 and 246 ms, and the longest call 1.3, 5.6 and 14.5 s. The run also reads the counter, and a read walks past
every delta of the retention time.

## Method

The machines were 32-vCPU AMD EPYC virtual machines with one virtual disk, on shared hosts, and ran nothing else. Servers had 12
cores and the generator the other 20. lhstore ran as five nodes with default settings. The peers were PostgreSQL 18.6 and etcd 3.4.16.

- **lhstore compresses values in its client**, on the generator's cores, and the CPU figures leave that out. PostgreSQL
  compresses on the servers' cores.
- All replicas share the disk. [growth.md](growth.md) has long runs, and [scale.md](scale.md) has separate machines.
- The host's other tenants move the figures, so compare within a round.
- A fresh VM's first touch of each memory page is slow, which can double any system's cost at random. So the first two
  lines below fill and free the memory. Size them to your machine; this one had about 125 GiB.

```sh
for i in $(seq 21); do head -c 5G /dev/zero > /dev/shm/touch$i & done
wait; rm /dev/shm/touch*

for round in 1 2 3; do
  compare="bin/compare --rounds 1 --seed $round"
  $compare --systems lhstore --warm-up 90 --seconds 10
  $compare --systems postgres --warm-up 20 --seconds 10
  $compare --systems etcd --pages 50000 --warm-up 4 --seconds 4
  $compare --systems lhstore --warm-up 60 --seconds 120
  $compare --systems lhstore --warm-up 20 --rate 34000 --seconds 120
  short="--systems lhstore,postgres --pages 300000 --warm-up 20 --seconds 6"
  $compare $short --workloads hot --concurrency 48,128,256,512
  $compare $short --workloads read --clients 4 --concurrency 96,512
done
```
