# Growing and running unattended

*The runs and targets of the first release, as they were published. Current figures are in [the manual](../../docs/performance.md).*

Five experiments show how a cluster behaves as it splits, moves buckets and cleans up. Each starts its own cluster, checks
every answer, prints its figures against its targets, and exits with 1 if it misses one. `bin/experiments` runs them all.
[placement.md](../../docs/internals/placement.md) describes the mechanisms, and [benchmarks.md](../../docs/internals/benchmarks.md) the workloads and their checks.

The figures are from one run each, with all nodes and the generator on one 32-core AMD EPYC VM with one virtual disk.
**Other work kept that machine at a load average of 30 to 90.** Counts are sound; times and throughput ratios are noisy.
Buckets are small, so that a little data causes many splits. No run had a wrong answer or a failed transaction.
The figures for orphans, and for paper and frozen images are from version 0.1.0.

## Stale clients

`bin/lab stale-clients --memory 2GiB [--images paper|frozen]`

2,000 clients, each with its own image, sleep while a fifth node joins and the file splits 300 times. They then start a
crawl together. They are compared with 2,000 clients that have current images, and that have also slept until their
connections closed. A third crowd wakes first, so that neither meets cold code.

| | target | default | only the paper's adjustment | frozen images |
|---|---|---|---|---|
| splits slept through | 300 | 308 | 307 | 307 |
| most forwards of a request | 2 | 1 | 1 | 1 |
| refused for needing a third | 0 | 0 | 0 | 0 |
| requests forwarded | | 3.1% | 2.4% | 6.4% |
| adjustments a client | 1 | 1 | 2.5 | 0 |
| first second's throughput, against current images | 90% | 55% (**missed**) | 88% | 63% |

Another run of the default gave 102%. In one run, two crowds of stale clients differed by 1.7 times, so this machine could not
settle whether the target is met.

The targets for adjustments and throughput apply to the default. In all three columns, servers forward straight to the owner
that they know; `--set paper-forwarding=1` makes them follow the paper too.

## Splits under locks

`bin/lab split-under-locks --server-cores 14-31`

1,000 live transactions hold 20,000 locks while 8 buckets become more than 32 and spread from three nodes to six; then half
of them commit and half roll back. Meanwhile a crawl runs, and 30 more workers keep taking locks, and commit, roll back or die.

| | target | measured |
|---|---|---|
| locks held throughout in one child that moved to a new leader | 500 | 682 |
| transactions lost or half visible, of 2,641 | 0 | 0 |
| longest step of a lock's owner | 250 ms | 211 ms |
| longest crawl transaction | 250 ms | 287 ms (**missed**) |

The two times follow the machine's other load. They were 67 and 92 ms in a run at a load average of about 30, and the longest
transaction took 0.7 to 10 s in runs that shared their cores or a saturated disk.

## Orphans

`bin/lab orphans --memory 1GiB`

Under 2,000 `hot` transactions a second, a worker dies on the hottest row every 3.6 s, 15 times, at each stage of the
commit in turn. The deaths are `Crashes.dieAt`, not killed processes.

| | target | measured |
|---|---|---|
| from a death to the row's next commit, at worst | 3 s | 1.6 s |
| live workers rolled back, of two that held the row for 8 s | 0 | 0 |
| until locks that nobody reads are gone | 60 s | 1.8 s |

## Growth

`bin/lab growth --memory 768MiB --rate 500`

Under a crawl, 5 nodes become 20 and the file grows to 2,004 buckets, in 143 s. Then the first node, which also hosts the
control and oracle groups, is destroyed, and the last is drained.

| | target | measured |
|---|---|---|
| fullest node over the mean, in bytes | 10% | 1.4% |
| the same in leaders | 10% | 3.6% |
| refused for needing a third forward | 0 | 0 |
| p99 while growing | twice the quiet 22 ms | 68 ms (**missed**) |
| until three replicas everywhere again | unaided | 40 s, of which 30 s are the grace period |

All 20 nodes share one machine here, so the new ones take CPU from the old instead of adding any, and all sync one disk.

## Steady state

`bin/lab steady`

For 20 minutes, 32 workers overwrite 50,000 pages on five nodes of 2 GiB, with a retention of 10 s: 3.2 million commits.
Sizes are means over five minutes, and count as level if the last five are within 110% of the second five. This run was on `308c7c8`, with
the nodes and the generator on an 8-core VM.

| | target | at the end | ratio |
|---|---|---|---|
| rows on disk, all nodes | 110% | 274 MiB | 99% |
| log on disk, all nodes | 110% | 4,003 MiB | 93% |
| the largest node's resident memory, which includes its whole heap | 110% | 1,277 MiB | 102% |
| last minute's throughput, against the third's | 90% | 2,237 a second | 87% (**missed**) |

Throughput varied between 1,981 and 3,346 a second from minute to minute. The last five minutes had 107% of the second five,
so the miss is probably noise, but each of the last four was slower than the one before.
