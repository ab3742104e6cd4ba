# The baseline

The tag `baseline` is commit `5c59e22`, the first that was seen to run the whole job. Later versions are measured against
it. [speed.md](speed.md) has the steps since.

It ran in the same three rounds, on the same machine and 12 cores, as `200be0e`, which was about to
become 0.1.0, first in each round. The workload is `crawl` on 1,000,000 pages. In a
checkout of the tag:

```sh
bin/compare --systems lhstore --rounds 1 --seed $round --warm-up 10 --seconds 8
```

| round | a second, p99 within 50 ms | p99, ms | CPU a commit, µs | idle, ms | 512 at once: a second | p99, ms | ratio of 200be0e | ratio of 200be0e, 512 at once |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 9,022 | 11.5 | 952 | 2.74 | 12,263 | 301 | **3.78** | **2.73** |
| 2 | 5,646 | 43.0 | 1,324 | 2.91 | 6,927 | 408 | 6.92 | 5.32 |
| 3 | 4,856 | 7.8 | 1,372 | 2.70 | 9,235 | 553 | 5.79 | 3.61 |

Its 5.5 million checks found nothing wrong. It was slower than PostgreSQL in every round.

Quote the worst ratio, because the comparison leans towards the new version:

- The baseline's search in round 3 missed nine times and then stepped down by a quarter, from 6,449 a second, so its true
  rate may be higher.
- Each version ran its own generator. The new search starts from a higher peak, and had 15 s of warm-up against 10.
- The VM waited longer for the host's CPUs in the parts of rounds 1 and 2 that held the baseline.

Not everything got faster. One transaction on an idle cluster takes 2.8 to 3.3 ms in `200be0e`. At 2,400 to 4,000 a second the
baseline's median was about 4 ms, and that of `200be0e` 6 to 8 ms. The pace between a busy loop's turns is the likely cause; these
runs did not test that.

## Beside `9c76785`

[The current ratios](release-0.1/performance.md#crawl) are 3.3 to 10.8. Before them, it ran first in each round of the search, with 15 s of warm-up against the new version's 90. So this
time the comparison leans towards the baseline, which never met its own clean-up.

| round | a second, p99 within 50 ms | CPU a commit, µs | idle, ms | 512 at once: a second | `9c76785`'s ratio | its ratio, 512 at once |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 7,743 | 1,093 | 2.78 | 10,494 | 5.20 | **3.53** |
| 2 | 2,662 | 2,184 | 2.99 | 3,412 | 10.23 | 11.73 |
| 3 | 7,966 | 1,037 | 3.04 | 10,365 | **1.78** | 3.77 |
