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

## The release

A model that wrote none of the code timed 4b4a8eaf in turn with 0.6.0 (2877d852), three times each. Every run is here, in order, and none was repeated. No answer was wrong.

The cores, commands and steps are those of [the main figure](#the-main-figure), with three differences:

- 20 GiB of the machine's memory was touched after each build, before any run: `python3 -c "b=bytearray(b'x')*(20<<30)"`.
- The closed loop took 15 s, not 20.
- The new code began at 21,000, and both sides stepped by 1,500.

### The rate that is held

**The new code kept p99 within 50 ms at 18,000 a second, in its one run at that rate. It missed at 19,500 and at 21,000.** The aim was 28,000.
**0.6.0 held 12,500, and 14,000 in one run of two.** It was offered nothing higher, and the two were never offered the same rate.

| open loop, 180 s | offered | p50, ms | p99 | p99.9 | longest | seconds with p99 over 50 ms | servers' CPU, µs | wait for the host, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 14,000 | 21.8 | 51.2 | 106 | 238 | 16 | 293 | 1.9 |
| new | 21,000 | 26.9 | 119.8 | 297 | 1,925 | 107 | 257 | 3.8 |
| 0.6.0 | 12,500 | 20.7 | **35.8** | 53 | 100 | 8 | 309 | 4.5 |
| new | 19,500 | 17.9 | 127.5 | 248 | 1,131 | 26 | 248 | 5.4 |
| 0.6.0 | 14,000 | 22.0 | **41.7** | 59 | 159 | 8 | 298 | 3.0 |
| new | 18,000 | 18.1 | **38.9** | 61 | 182 | 9 | 271 | 5.1 |

The waits are those of all 32 virtual cores together, in a run of about 345 s. At 21,000, most seconds from 28 to 102 were slow, and 38 later ones. At 19,500, 17 of the 26 lie in seconds 151 to 162 and 175 to 180.
The earlier code missed 18,000 with 56.1 ms. One run of each, by methods that differ, doesn't show what made the difference.

| closed loop, 800 at once | commits a second | p50, ms | p99, ms | servers' CPU, µs |
|---|---|---|---|---|
| 0.6.0 | 21,748; 19,281; 22,828 | 35.6; 40.7; 34.3 | 67.1; 65.5; 59.9 | 234; 270; 221 |
| new | 21,623; 24,131; 26,931 | 35.6; 32.4; 28.8 | 81.9; 58.6; 53.2 | 230; 221; 198 |

The medians differ by 1.11 times, and the ranges overlap.

### The release's other workloads

Each run had one new cluster, and on it these closed loops in this order, with a generator's heap of 3 GiB. The warm-ups were 18, 6, 4, 6 and 10 s, and the loops 6, 6, 6, 12 and 15 s. So the servers' CPU probably includes compiling.

| `lhstore bench` | | a second | p99, ms | servers' CPU, µs |
|---|---|---|---|---|
| `crawl --serializable --pages 20000 --clients 200 --concurrency 128` | 0.6.0 | 7,334; 6,513; 8,159 | 26.8; 30.5; 25.1 | 387; 507; 347 |
| | new | 8,254; 8,898; 8,245 | 24.2; 26.4; 25.7 | 466; 499; 491 |
| `crawl --begin --pages 20000 --clients 200 --concurrency 384` | 0.6.0 | 14,366; 13,223; 14,140 | 47.6; 53.2; 47.1 | 287; 314; 286 |
| | new | 13,196; 16,188; 14,321 | 70.7; 45.6; 53.0 | 370; 317; 329 |
| `hot --pages 20000 --concurrency 128` | 0.6.0 | 12,236; 11,527; 14,573 | 58.6; 62.0; 48.9 | 342; 346; 276 |
| | new | 11,275; 12,471; 13,614 | 80.9; 62.0; 63.7 | 368; 341; 315 |
| `queue --items 20000 --clients 200 --concurrency 200` | 0.6.0 | 839; 711; 831 | 352; 414; 371 | 5,043; 5,968; 4,796 |
| | new | 847; 820; 1,060 | 832; 786; 598 | 5,697; 5,954; 4,666 |
| `index --concurrency 128` | 0.6.0 | 3,086; 2,222; 2,727 | 80.4; 110.6; 81.9 | 1,777; 2,429; 1,987 |
| | new | 1,432; 1,508; 2,110 | 199.7; 198.7; 157.7 | 3,650; 3,370; 2,470 |

**`index` was slower in all three pairs: its median is 0.55 times that of 0.6.0, with 2.4 times the p99.** Each new run fell to between 700 and 1,100 a second for eight or nine seconds, and then rose again. No second of 0.6.0's was below 1,800. These runs don't show the cause.
**`queue` had twice the p99.** Serializable `crawl` was faster in all three pairs, by 1.13 times in the median. The other three rates lie within 2% in the median, so the gains of [the earlier runs](#other-workloads) did not show again.

The waits for the host were 0.6, 1.6 and 0.3 s for 0.6.0, and 35.5, 8.4 and 10.8 s for the new code, whose runs took about 129 s against 117.
That may have cost the new code some speed. But the runs alternated and only its own waited long, so it may also be the cause of the waits.

### What was not timed

`read`, direct commits through a link agent, Python, TLS, large values, data beyond memory, runs of over three minutes, and any commit after 4b4a8eaf. The generator's CPU was not recorded, and 0.6.0 was not given divided cores.

4b4a8eaf was rebased and is 26cbcefd in the history, where it follows three small fixes to backups, advice and removed nodes. Later fixes include two that could affect speed: 0d07f5a2 (full collections) and d5cdd2df (threads' priorities).

The [baseline](baseline.md) was not timed again. On twelve cores, with other settings, it held 4,856 to 9,022 a second for 8 s, at 952 to 1,372 µs a commit. That is 400 to 750 for each core, against about 2,300 for 0.6.0 and 3,000 now.

[One more run](bursts.md#the-bulk-threads-left-the-gaps-again), after the last change to threads, held 18,000 a second with a p99 of 38.4 ms.
