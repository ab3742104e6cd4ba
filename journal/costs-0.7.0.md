# What the fixes of 0.7.0 cost a commit

## The question

Three fixes add work to every commit: each version carries its transaction's footprint, each primary's outcome is kept for a quarter of an hour, and requests pass a divided router. The next step is to double the rate, so its baseline must be known.

## The method

Three nodes of 4 GiB shared six cores of an otherwise idle AMD EPYC machine, and the generator had 16 others. Each run had a new cluster. The two commits ran in turn, three times each.

```sh
taskset -c 0-5 bin/lhstore cluster up --dir DIR --port 21000 --nodes 3 --memory 4GiB
LHSTORE_JAVA_OPTS="-XX:+UseZGC -Xms8g -Xmx8g -XX:+AlwaysPreTouch" taskset -c 16-31 bin/lhstore bench crawl \
  --cluster 127.0.0.1:21000 --pages 200000 --clients 2000 --server-pids PIDS --concurrency 384 --warm-up 35 --seconds 35
```

## Closed loop, 35 s

| | commits a second | p99, ms | servers' CPU for each, µs |
|---|---|---|---|
| 0.6.0 (2877d852) | 15,157; 15,558; 16,043 | 43.8; 38.9; 37.9 | 299; 293; 277 |
| e5a197e9 | 16,274; 15,061; 15,808 | 37.6; 41.5; 37.6 | 273; 303; 281 |

No answer was wrong, and no difference shows. These runs end about when the retention time does, so they show little of clean-up, and nothing of a full quarter of an hour of kept outcomes.

## Open loop at 12,000 a second, three minutes

The same, with `--rate 12000 --warm-up 30 --seconds 180`. No higher rate was tried.

| | p50, ms | p99, ms | servers' CPU for each, µs |
|---|---|---|---|
| 0.6.0 (2877d852) | 21.5; 19.3; 19.5 | 53.5; 40.2; 39.7 | 335; 297; 303 |
| 0c8193b9 | 21.1; 20.9; 21.5 | 48.9; 42.5; 45.1 | 328; 330; 330 |

No answer was wrong. The new medians lie inside the old ranges, but are 12% higher for p99 and 9% for CPU, and the first run of 0.6.0 was the slowest in both benchmarks. So a cost of that size is likely once clean-up runs.
The host also kept the new code's cores waiting a little longer. Nobody has profiled it: the footprints and the kept outcomes are the suspects.
