# The load generator and its checks

## Checking totals without totalling

**Problem.** "The scores add up to the acknowledged commits" needs a sum before and after. There are ten million
scores, or a billion on a large cluster, and a second run or a second generator changes the starting sum.

Options, weighed on paper: scan before and after (the cost follows the store, not the run); give each run its own
scores (every write becomes an insert, which is not the job); or record, for each commit, the version that it read.
The last won, and is stronger than a total, in which a lost and a doubled write cancel out. For each row the versions
must form an unbroken chain that ends at what the store holds. It costs 16 bytes of memory a commit, and about 6 a
commit in a result file. Chains from many generators merge by concatenation.

A chain can't see a write that nobody was told of before a row's first commit. So each rerun, and each transaction that
failed, also looks for its own page body in the store. `WorkloadChecksTest` plants each of these faults once in a
thousand transactions.

Limit: only 100,000 pages are read back at the end, with their links, because pages are large. All scores are.

## Coming down from the peak

A bisection needs five or six full-length trials, or short ones that one pause decides. But a trial that is too fast
shows it within a second or two, since 1% of the whole run's arrivals are late by then. So the search starts at the
closed-loop peak, steps down 5% at a time, gives each trial up once it can't pass, and reports the first that lasts.
PostgreSQL took two trials. The cost is a slight lean to luck, the same for every system: several rates near the limit
each get a chance.

On a machine at load average 85 the search is useless: lhstore did 14,012 a second closed loop and kept 50 ms only at
752. There, use `--concurrency` and the CPU time per commit.

## The generator's own ceiling

Against a map in memory that parks each transaction three times for 1 ms, on 8 cores of a shared machine:

| collector | p99 at 100,000 a second | at 200,000 | generator CPU each, at 200,000 |
|---|---|---|---|
| ZGC | 7.6 ms | 9.6 ms | 29 µs |
| G1 | 6.8 ms | 12.3 ms | 28 µs |
| Parallel | 76.3 ms | 16.6 ms | 27 µs |

That leaves out the client library. `bin/compare` uses ZGC, so that the generator's pauses are in nobody's tail.

## Two mistakes in the stale-clients experiment

Its first version reported 4.5 adjustments a client and 50% of the throughput. It ran the ordinary crawl, whose new
pages kept the tiny buckets splitting while the clients woke, and each fresh split is rightly an adjustment. And the
stale clients had closed their idle connections, while the clients that they were compared with had just used theirs.
It now runs a crawl that adds no pages, prints the splits that happen after waking, and lets both crowds sleep.
Even so one split fell into the burst (2.0 adjustments), so some rows are now deleted first to put the next one far off.

## The workloads and their checks, at 0.5.0

| name | one transaction | checks |
|---|---|---|
| `crawl` | Reads a page (2 to 3 KiB; one in 10,000 up to 1 MiB), a host's policy (zipf 0.9, written one time in 1,000) and a score (zipf 0.6) in one call. Writes the page, three link rows under other pages, and the score plus one. One page in twenty is new. | See below. |
| `hot` | The same with 1 KiB pages and 200,000 scores at zipf 0.8. The hottest row is in 1.9% of transactions. | The same. |
| `read` | Reads 1 to 20 of the crawl's pages at zipf 0.99; one time in ten, lists a page's in-links. | Every row is there and intact. |
| `bank` | Moves money between two of 1,000 accounts; one time in fifty, totals them all. | Every total; at the end, each balance against its acknowledged transfers. |
| `counter` | Adds one to a single `Counter`. | Reads hold all earlier increments; the final value is exact. |
| `index` | Stores a page with 29 links on average, five of them hubs that nearly every page names. An observer inverts the links and a combiner counts them. The time runs until the observer has committed. | At the end, every count, and a sample of in-link listings. |
| `robots` | Reads one key that all share, and writes a small page. One in 10,000 also changes that key. Like `crawl`, it takes `--serializable`. | No transaction relied on a version that had been replaced. |
| `queue` | Claims `--batch` items (10) of a `DueQueue`, and finishes each in a transaction that adds another. 100,000 are always due. | None is claimed twice or lost. It prints how far they were out of order. |
| `oracle` | Takes timestamps. | None repeats or goes back. |

A crawl checks every value that it reads, and records the version of each page, policy and score that each commit
raised. At the end it settles unknown outcomes and requires that:

- each row's versions form an unbroken chain, so that no update was lost or doubled;
- every score and policy, and a sample of 100,000 pages with their links, is at the end of its chain;
- no transaction that failed or was rerun left its page behind.

These assume that nobody else writes the same rows meanwhile; use `--shard` for several generators. The exit code is 1
for a wrong answer, and 3 if any transaction failed. If the cluster does not let the closing audit finish, the report and the result file
still have the figures and the checks made so far. They are marked `UNAUDITED` (`verdict.unaudited` in JSON), and the exit code is 3.

| | |
|---|---|
| Open loop (`--rate`) | Poisson arrivals, each on a virtual thread. Latency runs from the scheduled arrival. With three seconds of arrivals unfinished (200,000 at most), more are dropped and counted. |
| Search (neither) | Starts at the closed-loop peak (of 512 and 1,024 at once) and comes down in steps of 5% (25% after eight misses), until a rate keeps p99 within `--p99-limit` for `--seconds` with nothing failed or dropped. That run is the one reported. |
| Report | Throughput, p50, p99, p99.9 and the maximum (to 1%), retries, and the most retries of one transaction. `--json` adds the same for each second. `--server-pids` adds server CPU time per commit. |

Give a generator a fixed heap that is touched at its start, with `LHSTORE_JAVA_OPTS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch"`.
A heap that grows during a run stalls the generator, which counts as latency.

`merge` adds up the histograms second by second, checks the chains across generators, and reads their ends from the
cluster (not with `--offline`). A result file takes about 6 bytes a commit; `--result-every K` keeps only the hottest rows
and one other in K.
