# What the fixes of 0.6.0 cost

Each bug's file gives its own cost, mostly by reasoning. This is what was timed.

**Method.** 0.5.0 (c30eb61f) and ddaa43cb ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run made a cluster with `cluster up --nodes 3 --memory 4GiB`,
imported two million keys with values of 100 bytes, and then ran `bench crawl --pages 20000 --rate 8000 --seconds 20`.

| | 0.5.0 | ddaa43cb |
|---|---|---|
| `import`, seconds | 12.5, 5.5, 5.4 | 15.2, 13.7, 13.4 |
| `crawl`, p50 in ms | 6.3, 4.5, 4.7 | 4.9, 4.8, 4.3 |
| `crawl`, p99 in ms | 19.1, 11.9, 13.8 | 12.3, 13.4, 11.5 |

The host was busy during the first pair. All crawls held their rate, and no answer was wrong.

By the medians, an import takes 2.5 times as long. That is the price of [deleting its own commit protocol](bugs/import-undoes-later-commit.md). At this rate the crawl shows no difference. Its highest rate was not searched for.

The same, after the fixes of crashes and hangs:

| | 0.5.0 | 0d9df31c |
|---|---|---|
| `import`, seconds | 9.9, 4.1, 4.4 | 12.6, 11.3, 13.2 |
| `crawl`, p50 in ms | 4.9, 4.5, 4.3 | 4.3, 4.5, 4.7 |
| `crawl`, p99 in ms | 17.0, 12.0, 11.4 | 11.3, 12.0, 12.7 |

Here an import takes 2.9 times as long, and the crawl again shows no difference. The two series ran on different machines, so they don't tell whether these fixes added to the import's cost.

The same, with larger parities and announced forwards:

| | 0.5.0 | acd24285 |
|---|---|---|
| `import`, seconds | 10.3, 5.8, 5.3 | 14.2, 13.7, 12.4 |
| `crawl`, p50 in ms | 4.7, 4.8, 4.2 | 5.0, 4.6, 4.3 |
| `crawl`, p99 in ms | 13.8, 12.8, 11.1 | 12.8, 12.4, 13.3 |
| `crawl`, p99.9 in ms | 22.8, 22.7, 15.3 | 43.3, 47.1, 40.2 |

An import takes 2.3 times as long. The crawl's p99.9 has doubled: each new run had one slow second, its 16th or 17th. That was not traced, and p99.9 was not noted in the earlier series.

The same, after the last fixes:

| | 0.5.0 | 631a9c6c |
|---|---|---|
| `import`, seconds | 11.9, 5.5, 5.7 | 13.1, 13.9, 14.5 |
| `crawl`, p50 in ms | 5.9, 5.2, 4.9 | 5.0, 5.6, 5.4 |
| `crawl`, p99 in ms | 18.3, 23.7, 14.9 | 14.5, 33.0, 14.5 |
| `crawl`, p99.9 in ms | 30.3, 34.8, 23.4 | 44.5, 55.6, 44.3 |

An import takes 2.4 times as long, and the crawl's p99.9 is 1.5 times as high. The slow second, now the 17th or 18th, has a p99 of 51 to 62 ms. Two runs of 0.5.0 have one there too, of about 25 ms. It was not traced.

**Not timed:** promotions, moves, slow serializable transactions, queues and indexes, backward listings, `backup --since`, `import --finish`, a standby's lag, and recoveries that repeat many deletions.
