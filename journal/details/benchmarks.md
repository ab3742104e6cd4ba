# Benchmarks: details

Passages that [the manual's page](../../docs/internals/benchmarks.md) leaves out or says more briefly, as of `30fd3a53`.

## Workloads

| name | one transaction | checks |
|---|---|---|
| `crawl` | Reads a page (2 to 3 KiB; one in 10,000 up to 1 MiB), a host's policy (zipf 0.9, written one time in 1,000) and a score (zipf 0.6) in one call. Writes the page, three link rows under other pages, and the score plus one. One page in twenty is new. | See below. |
| `hot` | The same with 1 KiB pages and 200,000 scores at zipf 0.8. The hottest row is in 1.9% of transactions. | The same. |
| `read` | Reads 1 to 20 of the crawl's pages at zipf 0.99; one time in ten, lists a page's in-links. | Every row is there and intact. |
| `bank` | Moves money between two of 1,000 accounts; one time in fifty, totals them all. | Every total; at the end, each balance against its acknowledged transfers. |
| `counter` | Adds one to a single [`Counter`](../../docs/client.md). | Reads hold all earlier increments; the final value is exact. |
| `index` | Stores a page with 29 links on average, five of them hubs that nearly every page names. An [observer](../../docs/observers.md) inverts the links and a combiner counts them. The time runs until the observer has committed. | At the end, every count, and a sample of in-link listings. |
| `robots` | Reads one key that all share, and writes a small page. One in 10,000 also changes that key. Like `crawl`, it takes `--serializable`. | No transaction relied on a version that had been replaced. |
| `queue` | Claims `--batch` items (10) of a [`DueQueue`](../../docs/ordered-work.md), and finishes each in a transaction that adds another. 100,000 are always due. | None is claimed twice or lost. It prints how far they were out of order. |
| `oracle` | Takes timestamps. | None repeats or goes back. |

`--pages` (default 1,000,000, at most 200,000,000) sets the crawl's size: as many hosts, and ten times as many scores.
The data is loaded on first use. Values are fresh for each write, compress to half, and carry a checksum over their key
and body. `--seed` repeats a run's transactions.

A crawl checks every value that it reads, and records the version of each page, policy and score that each commit
raised. At the end it settles unknown outcomes and requires that:

- each row's versions form an unbroken chain, so that no update was lost or doubled;
- every score and policy, and a sample of 100,000 pages with their links, is at the end of its chain;
- no transaction that failed or was rerun left its page behind.

These assume that nobody else writes the same rows meanwhile; use `--shard` for several generators. The exit code is 1
for a wrong answer, and 3 if any transaction failed. If the cluster does not let the closing audit finish, the report and the result file
still have the figures and the checks made so far. They are marked `UNAUDITED` (`verdict.unaudited` in JSON), and the exit code is 3.

## The generator

| | |
|---|---|
| Open loop (`--rate`) | Poisson arrivals, each on a virtual thread. Latency runs from the scheduled arrival. With three seconds of arrivals unfinished (200,000 at most), more are dropped and counted. |
| Search (neither) | Starts at the closed-loop peak (of 512 and 1,024 at once) and comes down in steps of 5% (25% after eight misses), until a rate keeps p99 within `--p99-limit` for `--seconds` with nothing failed or dropped. That run is the one reported. |
| Report | Throughput, p50, p99, p99.9 and the maximum (to 1%), retries, and the most retries of one transaction. `--json` adds the same for each second. `--server-pids` adds server CPU time per commit. |

On many machines, load first, start together, and merge. Rates and clients are each generator's own.

Give a generator a fixed heap that is touched at its start, with `LHSTORE_JAVA_OPTS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch"`.
A heap that grows during a run stalls the generator, which counts as latency.

`merge` adds up the histograms second by second, checks the chains across generators, and reads their ends from the
cluster (not with `--offline`). A result file takes about 6 bytes a commit; `--result-every K` keeps only the hottest rows
and one other in K.

## The comparison

`bin/compare` installs PostgreSQL 18 and etcd from conda-forge with micromamba. It then gives each system a turn in each
of three rounds: start on cores 0 to 11, load, wait until the servers are quiet, warm up, search, audit, delete. The
generator runs on the other cores. It prints a table, and leaves latency against load in `build/compare` as CSV and SVG. `seconds.csv` has each second of each open-loop run.
Only ratios within a round are comparable. `bin/compare --systems lhstore --rounds 1` gives one figure; `--help` has the rest.

A fresh virtual machine's first touch of each memory page is slow, which can double any system's cost at random. Fill and
free the memory once before you compare, for instance with files in `/dev/shm`.

## Experiments

Each experiment starts a cluster of its own, disturbs it under checked load, and prints its figures beside its limits. It
exits with 1 if an answer was wrong or a limit was missed. `bin/lab NAME --help` lists an experiment's options, and
`bin/experiments` runs several in a row. They are in the source tree only, not in the release archive.

| `bin/lab` | what it does |
|---|---|
| `stale-clients` | 2,000 clients sleep while the file splits 300 times, and then start a crawl together. `--images paper` allows only the LH* paper's image adjustment, and `--images frozen` allows none. |
| `split-under-locks` | 1,000 live transactions hold 20,000 locks while 8 buckets become more than 32 and spread from three nodes to six. Then half commit and half roll back. |
| `orphans` | Workers die on the hottest row, at each stage of a commit in turn. |
| `growth` | Under a crawl, 5 nodes become 20 and the file grows to 2,000 buckets. Then one node is destroyed and another is drained. |
| `steady` | Workers overwrite the same pages for 20 minutes. Disk, memory and throughput must stay level. |
| `failover` | Under a crawl at 70% of the peak, and with one node dead, others are killed, paused and starved, and all are restarted in turn. `--faults` picks some of these. |
| `large-row` | One row grows beyond the nodes' heaps, through a restart and a move. |
| `changes` | 1% of the pages are visited, and a read of the changes is timed against a scan, before and after every table is compacted. |
| `follow` | `changes --follow` runs beside `crawl` at half of peak, and then on the idle cluster. |
| `overload` | Twice the peak is offered for a minute, and the stores are then compared with new ones. |
| `bad-day` | 2,000 clients sleep through 300 splits under 600 locks, and wake into a minute at twice the peak, in which workers and the oracle's leader die. No node may end, and every client must commit afterwards. |
| `full-load` | The user's whole day, on one machine or many: see below. |
| `sizes` | Each call is timed on an input, and on one ten times as large. |
