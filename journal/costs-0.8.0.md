# What the fixes of 0.8.0 cost

Each file in [bugs/](bugs/README.md) has its own fix's cost. This page has the main job, and the costs that a user is likeliest to meet.

## The main job

The two commits ran in turn on an otherwise idle AMD EPYC machine of 32 cores, each on a new cluster, by [the method of 0.7.0](costs-0.7.0.md#the-method) with `--concurrency 800 --warm-up 40 --seconds 25`. Every run is here, in order.

| | commits a second | p99, ms | servers' CPU for each, µs |
|---|---|---|---|
| 0.7.0 (843d4ead) | 20,723; 21,935; 23,615 | 78.8; 81.4; 64.8 | 270; 239; 226 |
| e653ab40 | 22,407; 23,109; 25,297 | 63.2; 63.7; 55.8 | 243; 234; 210 |

No answer was wrong. The ranges overlap, and both sides grew faster from run to run, so this shows no cost and no gain. e653ab40 has the [rules for waiting work](waiting.md), the new quorum and the tables' checks.
It lacks the later fixes of keys in doubt and of rows that are named like an index's. The runs end about when the retention time does, so they show little of clean-up.

The finished fixes were then timed in the same way, with `crawl --pages 20000 --clients 2000 --concurrency 800 --warm-up 35 --seconds 20`, and on the same cluster `hot --pages 20000 --concurrency 128 --warm-up 8 --seconds 15`.

| | `crawl`, a second | servers' CPU, µs | `hot`, a second | servers' CPU, µs |
|---|---|---|---|---|
| 0.7.0 | 16,198; 20,622; 18,033 | 321; 248; 287 | 12,675; 13,851; 14,344 | 340; 314; 291 |
| e90f6280 | 17,345; 19,609; 19,482 | 300; 258; 265 | 11,639; 13,057; 12,766 | 362; 326; 328 |

`crawl` shows no difference. On so few pages, its slowest 0.1% took 7 to 9 s on both sides. **`hot` was 6 to 11% slower in each of the three pairs,** though the ranges overlap. Nobody has traced that, and the rules for waiting are the suspect. No other workload was timed.

## Availability

- Two restarted nodes of five no longer stand in for a dead one, in the control group, the oracle and buckets of five replicas: [why](old-minority.md).
- A recovery refuses more keys, in a large store a whole rebuilt bucket, until the operator accepts them: [why](doubts-for-every-reader.md).
- A recovery in an upgrade needs every survivor on the new release first.

## Other work

- A model tester compared the rules for waiting with 0.7.0, in one or two runs on a crowded machine. With `request-limit` at 1,200, transactions with two turns made 32 commits a second against 48. Bulk commits on cold nodes were resent five times as often, at the same rate. On 512 MiB, the slowest transaction of 1,000 keys took 11 to 18 s against 7.
- A feed repeats about a minute of changes after a reader's death, or a change of the control group's leader: [why](lost-batches.md).
- `Versions` writes one more key. An import lists each versioned key that it overwrites, one after the other. For 5,000 such keys it took 31 s, and 0.7.0's 2.7 s. That was one run each on a crowded machine, before the import's last fixes.
