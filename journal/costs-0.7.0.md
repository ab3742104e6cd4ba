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
