# From a bucket's request to its log entry, and on to the rows

## The problem

A `crawl` commit cost the servers 337 µs and 80 KB of garbage, and the aim was for each part of the path to halve. This part is the
bucket's: serving a request, gathering commands into an entry, Raft, and applying the entry on three replicas.

async-profiler on three nodes gave the shares below, scaled to 337 µs and 80 KB. CPU is from three profiles added up, of which one had
other message classes. The machine was crowded and each profile has a few thousand samples, so a figure under 2 µs is only a hint.

| | µs | KB |
|---|---|---|
| Applying an entry | 12.6 | 17.0 |
| of that, parsing it | 4.3 | 7.7 |
| of that, building each lock again with bytes of its own | 1.9 | 7.8 |
| Serving gets, prewrites and commits, without RocksDB | 13.7 | 6.3 |
| Answering once applied, and tidying the cells | 10.1 | 2.5 |
| Raft's appends and acknowledgements | 8.7 | 3.9 |
| Encoding the entry | 1.1 | 1.7 |
| Finding a key's replica | 1.1 | |

An entry was already encoded only once. But all three replicas parsed it, the leader too, into a builder and a message for each command.
Each lock was then built a second time, so that it would not keep its entry alive. The leader so had two copies of each lock. To get rid
of one it took the cell out of its map and put it back under the other key, which had to be hashed again.

## What was done

- **The leader applies the commands that it proposed.** `Tenure` keeps them by log index, and forgets them when it ends. After that, and in
  a replay, the entry is decoded as on a follower. Cell and bucket have one lock between them.
- **Followers read an entry through one builder** (`EntryReader`). A commit makes no message, and a lock makes one. Protobuf's own
  parser still reads every field, and the log's bytes are unchanged.
- **An entry of 64 KiB or more is still read back on the leader.** Otherwise a large value would be in memory twice, as the request's bytes and
  as the entry's, and the limit on locks counts it once. So a leader's lock must never be given a slice of a larger buffer.
- A key's replica is found in a sorted array, not in a tree of boxed numbers. A quorum is asked about a proven voter's index once, not three
  times. Each was about 1 µs in the profile, and neither was timed by itself.

| share of the servers' total, one profile each | before | after |
|---|---|---|
| Applying, CPU | 4.2% | 3.0% |
| Applying, bytes allocated | 22.9% | 9.4% |
| All under `core.txn`, `bucket`, `replica` and `raft`, CPU | 20.0% | 19.6% |
| The same, bytes allocated | 47.9% | 38.8% |

The second profile had the ring described below, and was taken at half the rate, where ticks weigh more.

A loop that only applies entries (48 buckets, 20 locks and 20 commits an entry, values of 200 bytes) gave, for a key's lock and commit:

| | ns of CPU, three runs | bytes allocated |
|---|---|---|
| Before | 657, 527, 506 | 1,204 |
| A follower | 448, 471, 462 | 641 to 674 |
| A follower, with the ring | 442, 475, 433 | 639 to 673 |
| A leader | not meaningful: its commands were made long before, and were cold | 112 |

**The whole commit costs about 2% less.** The code before and after ran at the same time on one quiet machine, on six server cores each, and
changed sides between runs (`crawl`, 100,000 pages, 2,000 clients, one loop a node, 15 s after 20 s of warm-up, no wrong answer):

| pair | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before, µs of server CPU | 369 | 341 | 362 | 362 | 341 | 320 |
| After | 365 | 336 | 353 | 346 | 335 | 322 |

The mean gain is 1.8%, in one pair it is a loss, and the runs differ from each other by far more. Half the garbage of applying bought little time.

## What lost

**Locks in a ring** ([patch](bucket-path-ring.patch)). The hash table of locks showed 3.5 to 4 µs, and lock numbers come in order, so a
ring should have kept them in a few cache lines. The time only moved: 3 µs then showed in a lookup in a map that was nearly always empty.
The loop above can't tell the two apart either. Our guess is that the samples belong to the stores before them, into freshly allocated memory.
The wrong guess was to believe a profile's leaf.

## What is left

This part was not halved. After these changes no step in it takes more than about 3 µs. These were judged from the profile, and not built:

- Followers copy each lock's key and value out of the entry (4% of all garbage). Sharing them would let one old lock keep an entry alive that nobody counts.
- A table of cells with a cheaper hash could save 2 µs at most, since finding a cell costs 3.
- Each answer makes a `Response.Builder` of 230 bytes, even one that nobody receives.
- Raft costs about 9 µs, by the append and not by the key. Only fuller appends would cut that.

## `Replica`, split by its jobs

`Leadership` has the leader, its tenures and its heir. `Forks` starts the children of splits, and knows which of them are proven. `Replica`
keeps the machine, its range and its log records, in 360 lines where it had 530. Four seeds, with 140,000 lines of trace, gave the same
traces before and after.
