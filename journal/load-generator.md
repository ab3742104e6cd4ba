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
