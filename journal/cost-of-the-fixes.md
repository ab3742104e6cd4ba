# What the fixes of 0.4.0 cost

Release 0.3.0 (e2ab588) against 0525d30, alternately and three times each, on one 32-core AMD EPYC virtual machine that ran nothing else.
Each run had a new cluster of three nodes of 4 GiB on one disk, with the generator beside them. No answer was wrong.

```sh
bin/lhstore cluster up --dir c --nodes 3 --memory 4GiB
bin/lhstore bench crawl --pages 100000 --concurrency 256 --seconds 15
bin/lhstore bench crawl --pages 100000 --rate 500 --seconds 8
```

| | 0.3.0 | with the fixes | medians |
|---|---|---|---|
| commits a second, 256 at once | 23,320; 25,300; 25,284 | 24,078; 23,565; 22,264 | 0.93 |
| p99 there, in ms | 21.5; 18.4; 18.3 | 18.8; 19.8; 21.2 | 1.08 |
| p50 at 500 a second, in ms | 3.04; 3.15; 3.60 | 3.90; 3.73; 4.74 | 1.24 |

The ranges of the first two rows overlap, and those of the last do not. The likely cause is the [second sync](log-end.md) of each batch, but the fixes were not timed one by one.
On a disk with slower syncs it will cost more. Observers with a large backlog, backups and orders were not timed.

The same again at e7eace0, with the fixes for hangs. The host was crowded during the third pair, so these show no more than that nothing collapsed.

| | 0.3.0 | with the fixes | medians |
|---|---|---|---|
| commits a second, 256 at once | 22,433; 26,824; 17,321 | 22,462; 22,926; 17,930 | 1.00 |
| p99 there, in ms | 22.9; 17.8; 33.3 | 22.3; 20.0; 25.7 | 0.97 |
| p50 at 500 a second, in ms | 3.22; 3.20; 9.41 | 3.76; 4.22; 4.86 | 1.31 |

The best run of 0.3.0 is 17% above the best with the fixes. The platform threads of observers' runs, and the Python client, were not timed.

And at c4bffe64, on a quiet host. Here the ranges of the first and last rows do not overlap.

| | 0.3.0 | with the fixes | medians |
|---|---|---|---|
| commits a second, 256 at once | 24,906; 25,057; 23,889 | 22,042; 22,266; 22,307 | 0.89 |
| p99 there, in ms | 20.5; 18.6; 20.0 | 21.2; 21.1; 20.5 | 1.06 |
| p50 at 500 a second, in ms | 3.31; 3.25; 3.04 | 4.16; 4.10; 3.78 | 1.26 |

Renewed turns, the room for large values and erasure's pruning were not timed.

And at 7270e14a. The ranges of the first and last rows do not overlap, and the runs with the fixes differ by 23%. Why was not traced.

| | 0.3.0 | with the fixes | medians |
|---|---|---|---|
| commits a second, 256 at once | 25,510; 25,151; 25,012 | 24,460; 19,876; 20,818 | 0.83 |
| p99 there, in ms | 20.2; 18.7; 19.1 | 18.7; 23.4; 21.9 | 1.15 |
| p50 at 500 a second, in ms | 2.94; 3.15; 3.38 | 3.74; 4.74; 4.02 | 1.28 |

The earlier start of observers' runs, the queue for large commits and the wait at a deletion's end were not timed.

And at 7a353bcd, which has the release's code. The ranges of the first and last rows do not overlap.

| | 0.3.0 | with the fixes | medians |
|---|---|---|---|
| commits a second, 256 at once | 24,255; 25,814; 26,848 | 23,524; 21,033; 23,484 | 0.91 |
| p99 there, in ms | 20.0; 18.8; 17.2 | 19.5; 22.7; 19.1 | 1.04 |
| p50 at 500 a second, in ms | 3.26; 3.17; 2.91 | 4.05; 3.68; 3.63 | 1.16 |

Nothing was done for speed in between, so the difference from the table before is probably noise. Backfills under writes [are slower](bugs/backfill-count-lacks-late-step.md), and were timed only on a crowded machine.
