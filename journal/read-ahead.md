# Read-ahead in bytes: merged listings and parallel streams

[Both filled the heap](bugs/merged-listing-fills-heap.md), because they counted entries.

## Merged listings

The rows of an index or a queue now share 8 MiB and 32,768 keys for each page, and hold two pages at most. Each first asks for its share of the limit, plus three standard deviations, and reads ahead only within that.

A limit on keys alone can't bound the first page, whose values' sizes are unknown, and to begin with one key costs round trips. So a request names its bytes, which nodes of 0.6.0 ignore.
A page has at least one entry, so 1,024 rows of values of 1 MiB still need gigabytes. Merging the keys alone would end that, at the price of a second read.

## Parallel streams

`BoundedSplits` cuts a batch at a 32nd of the heap for each processor, between 64 KiB and 8 MiB. That is not enough: a stream splits for as long as it can, and a lone worker takes its newest task first, so every other batch piles up.

| once 8 batches wait | verdict, by reasoning |
|---|---|
| Wait for them | Deadlocks if they were cancelled, or no other thread exists. |
| Run the pool's other tasks inside `trySplit` | Runs strangers' code under the caller's locks. |
| **Stop splitting** | One thread takes the rest. Batches pile up only when no other is free. |

It also stops after 65,536 splits, since the stream keeps a task for each. Never to split would have been simplest, and loses the gain in the table below.

## Measured

One node and the client on four shared cores, with 0.6.0's client and the new one in turn. The ranges are of three runs each. Each index has 100,000 terms of 1,000 bytes.

| Java, in ms | before | after |
|---|--:|--:|
| First 40 terms, 16 rows | 5.2 to 6.5 | 3.1 to 3.7 |
| First 40 terms, 128 rows | 13 to 22 | 6.4 to 7.6 |
| First 5,000, 16 rows | 110 to 170 | 34 to 42 |
| First 5,000, 128 rows | 368 to 433 | 33 to 46 |
| All terms, 16 rows | 365 to 584 | 395 to 489 |
| All terms, 128 rows | 426 to 572 | 363 to 373 |
| Claim 1,000 items, 16 rows | 70 to 84 | 64 to 92 |
| Claim 1,000 items, 128 rows | 168 to 186 | 95 to 107 |
| Hash 220 MB in `parallel()`, against about 5,100 without | 2,155 to 2,283 | 2,246 to 2,643 |

In an earlier, noisier pair of runs the new client was slower at all terms (1,130 against 673 ms, and 1,017 against 793) and at claims from 16 rows (191 against 93).

Once each, over 400 MB in an index of 1,024 rows, with a heap of 96 MiB:

| | before | after |
|---|---|---|
| `Index.list`, also in `parallel()` with a limit | Out of memory | 4.8 s, 4.2 s |
| `changes().parallel()` | Out of memory | 2.4 s |
| `scan().parallel()` | 4.1 s. The tester's failure did not recur here. | 2.3 s |
| Python's `Index.list` | 3.1 s, 294 MiB | 5.3 s, 57 MiB |

The last row is the cost: with so many rows, a page has only two or three of these entries.
