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

## The new commit path

A model that wrote none of the code timed it in turn with 0.6.0 (2877d852), three times each, on the cores of [the method](#the-method). Every run is here, in order, and none was repeated. No answer was wrong, and no transaction failed.

### The main figure

**The new code (eda3bc46) kept p99 within 50 ms at none of the rates tried: 22,000, 20,000 and 18,000.** The aim was 28,000. 0.6.0 did so at 12,500, and at 14,000 in one run of two.
The two were never offered the same rate, so these runs don't show whether the rate that is held rose.

Each run had a new cluster, a closed loop, and then an open one. After a miss, that side's next rate was a step lower, and otherwise a step higher: 2,000 for the new code and 1,500 for 0.6.0.

```sh
taskset -c 0-5 bin/lhstore cluster up --dir DIR --port 21000 --nodes 3 --memory 4GiB
crawl() {
  LHSTORE_JAVA_OPTS="-XX:+UseZGC -Xms8g -Xmx8g -XX:+AlwaysPreTouch" taskset -c 16-31 bin/lhstore bench crawl \
    --cluster 127.0.0.1:21000 --pages 200000 --clients 2000 --server-pids PIDS "$@"
}
crawl --concurrency 800 --warm-up 45 --seconds 20
crawl --rate RATE --warm-up 50 --seconds 180
```

| open loop | offered | p50, ms | p99 | p99.9 | longest | seconds with p99 over 50 ms | worst second's p99 | servers' CPU, µs | generator's | wait for the host, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 14,000 | 22.3 | 56.8 | 86 | 231 | 19 | 115 | 297 | 262 | 3.9 |
| new | 22,000 | 29.3 | 407.6 | 700 | 4,981 | 140 | 975 | 244 | 265 | 5.4 |
| 0.6.0 | 12,500 | 19.1 | **33.3** | 47 | 101 | 3 | 61 | 283 | 257 | 2.3 |
| new | 20,000 | 20.2 | 62.7 | 114 | 594 | 57 | 161 | 255 | 267 | 3.9 |
| 0.6.0 | 14,000 | 21.4 | **41.7** | 57 | 124 | 12 | 70 | 295 | 271 | 4.8 |
| new | 18,000 | 18.6 | 56.1 | 93 | 340 | 35 | 134 | 270 | 285 | 8.9 |

The generator's CPU is its process's, over 160 s. The last column is how long all 32 virtual cores together waited for the host's, in a run of about 350 s.

The slow seconds are no remnant of the warm-up. At 22,000 they lie everywhere, with a backlog from second 84 to 94. At 20,000, all but five come after second 56. At 18,000, 20 lie in the first 38 s, and the rest are scattered up to second 163.
0.6.0's come in a few groups of up to six seconds, and singly.

| closed loop, 800 at once | commits a second | p50, ms | p99, ms | servers' CPU, µs |
|---|---|---|---|---|
| 0.6.0 | 21,499; 24,321; 22,008 | 36.1; 32.1; 35.3 | 64.3; 54.3; 61.2 | 240; 206; 230 |
| new | 25,458; 27,786; 23,556 | 29.8; 27.4; 32.8 | 63.7; 58.9; 62.7 | 199; 189; 225 |

The medians differ by 1.16 times, and the ranges overlap. The aim was 33,000 at 150 µs. 0.6.0's 15,500, above, was with 384 at once and is not its peak, so don't compare these rates with that one. These loops too end about when clean-up begins.

### Other workloads

These are of a5b4d20b, which lacks the last changes to merges, the collector and threads' priorities. Each run had one new cluster, and on it these closed loops in this order, of 6 s each, with a generator's heap of 3 GiB.
The warm-ups were 18, 6, 4, 5, 6 and 7 s. That is short, so the servers' CPU probably includes compiling. The waits for the host were 0.6 to 1.3 s a run.

| `lhstore bench` | | a second | p99, ms | servers' CPU, µs |
|---|---|---|---|---|
| `crawl --serializable --pages 20000 --clients 200 --concurrency 128` | 0.6.0 | 7,398; 7,106; 7,203 | 28.5; 27.9; 27.5 | 435; 400; 403 |
| | new | 9,596; 8,284; 10,099 | 21.8; 26.8; 19.8 | 435; 565; 383 |
| `crawl --begin --pages 20000 --clients 200 --concurrency 384` | 0.6.0 | 12,539; 12,983; 12,405 | 53.8; 52.2; 53.2 | 370; 343; 363 |
| | new | 18,088; 16,272; 17,204 | 39.2; 45.6; 42.5 | 280; 316; 293 |
| `hot --pages 20000 --concurrency 128` | 0.6.0 | 11,692; 12,351; 12,138 | 70.1; 61.7; 58.6 | 368; 334; 333 |
| | new | 15,982; 12,732; 14,103 | 48.4; 67.1; 63.7 | 269; 350; 313 |
| `read --pages 20000 --concurrency 128` | 0.6.0 | 39,204; 37,168; 40,449 | 8.0; 8.4; 7.3 | 123; 128; 112 |
| | new | 44,350; 40,841; 42,772 | 6.5; 7.3; 7.5 | 107; 123; 114 |
| `queue --items 20000 --clients 200 --concurrency 200` | 0.6.0 | 681; 703; 777 | 426; 418; 373 | 5,776; 6,050; 5,524 |
| | new | 912; 801; 1,021 | 533; 709; 465 | 6,033; 6,602; 5,222 |
| `index --concurrency 128` | 0.6.0 | 2,890; 2,638; 2,942 | 76.3; 82.9; 72.7 | 1,814; 2,000; 1,817 |
| | new | 2,080; 2,447; 2,627 | 172.0; 163.8; 151.6 | 2,705; 2,202; 2,166 |

**`index` was slower in all three pairs, with [twice the p99](full-cores.md#observers).** `queue`, which counts claims of up to ten items, was faster but had a higher p99. The other four were faster.

Direct commits through a link agent, Python, TLS and large values were not timed here, and 0.6.0 was not given divided cores.
