# What passes between the parts of a commit

**The aim was to halve the 190 µs that a `crawl` commit spends between the sockets and the log. That was missed by far.** Loops and sockets take about 5% less, and the client about 0.86 times.
Only transactions from `begin()` gained much: a quarter of the servers' CPU, and over a third of the client's.

## The problem

[Tuning each part](flat-path-so-far.md) had given 6%. The guess was that the cost lies in what the parts hand each other, and that whole classes of that could go. So we counted first.

| for one commit, on three nodes | coordinated | direct |
|---|--:|--:|
| Frames that nodes send | 2.7 | 9.2 |
| Requests that buckets serve: 3 gets, 5 prewrites, 5 commits | 13 | 13 |
| Of those, forwarded (by arithmetic) | 6.7 | 0 |
| Appends with their acknowledgements (from bytes allocated) | about 3 | |
| Turns of a loop; syncs | 0.30; 0.09 | 0.46; 0.16 |
| Protobuf messages built (by reading the code) | about 165 | |

Much that we meant to remove was gone already. An entry is encoded once. Secondary commits ride with the next entry and get no answer. All groups' appends for a peer share a frame. A call has no timer of its own.

## What each design could gain

Loops and socket threads had 60% of the servers' CPU: the kernel 19, our own code 15, protobuf 12.5, collections 8 and Netty 5.4. The hottest method of ours had 1.7.
The bounds below are sums from that profile. **These designs were not built.**

| design | all that it touches, % of CPU | likely gain | why not |
|---|--:|--:|---|
| One inner call for each node and phase, and plain calls for local buckets | 8.8 | 5 | Five keys on three nodes still make 1.6 calls in place of 2.7. It is a second way to commit, and direct clients gain nothing. |
| Appends and acknowledgements packed in one array | 3 to 4 | 1.5 | Every scripted test that holds back a frame would have to unpack it. |
| Locks that stay slices of their entry, and are copied out if they outlast a heartbeat | 2.9 | 1 | A direct client's secondary locks do outlast it, and would be copied when cold. |
| A packed form of a coordinator's commit | 1.5 | 1 | The old form must stay, for 0.4.0 and Python. |

Together they might give a tenth. The [bare program](wire.md#the-sockets) that needs 60 to 70 µs in all ran at three times the rate on half the cores. At our rate the kernel's part of the loops and sockets alone is 60 µs.

Our reading of the flat profile is that it is cache misses. A node allocates about a core's second-level cache in a few turns, and a commit's steps are further apart than that. Ending a lock takes a leader about 500 ns, with
hardly any instructions. The machines have no counters to prove it.

## What was built

| change | its own gain |
|---|---|
| **`begin()` uses a coordinator.** Only `transact` did, and only if it began with a read. Now any first attempt that has read one of its keys hands over its commit. | 19 to 24% of the servers' CPU for those |
| Its first read goes there too. A snapshot's does not, since that would be a hop slower. | 3 to 6% more in closed loops |
| **Short frames skip Netty's buffers and queue** (`FrameSender`, `ThreadReads`). Each thread reads into one buffer and writes from one. Netty still has whatever must wait, and TLS. | With the next two rows, 1.7 to 4.5% of the loops' and sockets' CPU, and 2.7 to 7.0% with direct clients, in three pairs |
| The kernel is asked about resends once in up to 8 frames | 0.9% of a profile became 0.35 |
| No search of the claims for a key whose replica the table names; waiting calls in a chain | Under 0.5% each, and not timed alone |
| A bucket looks through its locks only when one is wanted or old enough | It was 0.6% of a profile with direct clients |
| A coordinator gets its leaders' answers uncopied; an entry's commits never become messages | 12 of the 165 messages |
| **The client's chores wait until they can find work** ([the version that was taken back](flat-engine.md#what-was-taken-back)) | Timers and sweeps were about 10% of the client's profile, and are 2% |

## All together

d4caa7d8 and 518e229a ran at the same time on one machine of 32 cores, and changed cores for each of three runs. Each had six for three nodes and four for its generator: 100,000 pages, 2,000 clients, 384 at once.
The trials lasted 7 to 11 s, so they are no sustained rates. CPU is in µs for a commit, without the compilers, and p99 is the mean of each second's. The generators were stopped before their final count of wrong answers.

| | before | after |
|---|---|---|
| `crawl`: loops and socket threads | 257, 203, 217 | 240, 200, 199 |
| The whole servers | 400, 289, 308 | 374, 287, 284 |
| The client | 241, 161, 170 | 203, 152, 149 |
| The client, at 9,000 a second | 274, 273, 279 | 226, 235, 230 |
| Direct: loops and socket threads | 326, 333, 321 | 312, 312, 317 |
| The whole servers, whose storage works in bursts | 444, 448, 416 | 442, 436, **454** |
| The client | 282, 310, 317 | 266, 283, 269 |
| `--begin`: commits a second | 8,861; 10,230; 10,498 | 11,552; 12,741; 12,971 |
| The whole servers | 474, 449, 427 | 368, 341, 346 |
| The same with the first read handed over, and the patch below | | 345, 330, 324 |
| The client, with that | 327, 298, 284 | 200, 184, 183 |
| p99 at 6,000 a second, ms, 10 s after the generator began | 701, 53, 68 | 31, 27, 25 |
| `hot` from two stores, 256 at once: a second | 10,627; 10,974; 10,724 | 10,686; 10,548; 10,778 |

So at least part of the tail that `begin()` had was the direct path's, on a small cluster. The workload that first showed it was not run again.

## What lost

| tried | result |
|---|---|
| [Message classes of our own](wire.md#our-own-classes), on top of the first five rows | **6.2, 6.5 and 7.9% of the servers' CPU**, 2 to 4% with direct clients, and 4 to 13% of the client's. It is still the largest gain known. It stays a patch, since the system is to rest on well-kept libraries. |
| [Holding 8 KiB back from the second follower](flat-path-held.patch), and not 64 | Worth finishing. p99 was 58, 45 and 48 ms against 75, 55 and 52 in closed loops, and 26, 26 and 26 against 29, 29 and 26 at 9,000 a second, for up to 3% of the loops' CPU. With it `LingeringTest.aLargeValueDoesNotLinger` fails, which was not traced. |
| The parallel collector, whose barrier has no fence | 0 to 2% of the loops' CPU in two pairs, and a loss of 2% in the third |
| Prefetching further ahead of allocation | Nothing, in three pairs |
| Telling the compiler to inline all of the builders, in a node | Builders were 21% of the garbage before, and 22% after |
| A young generation of 12 MiB, to stay in the cache | No gain on the loop, and 18 µs of collecting on that node alone; one run |
| Each loop pinned to a core | 0 to 9% of the loops' CPU in three switches, but the whole server used more in two |
| Flushing in the middle of a turn of over 250 µs | 5% of the rate lost; switched, on a busy machine |
| No rest between a loop's turns | 16% of the rate lost, the same way. A longer rest changed nothing. |
| Leaving the route out of an answer whose forwarder guessed right | Written, and dropped untimed: 20 lines and a feature level for 8 messages |
| Chores that keep their beat, and only skip the tick | About 4% of the client's CPU with the sockets' change. Their overdue runs still came with the next step. |

## Wrong guesses

- **That G1's barrier was why ending a lock showed in every profile.** Without it the time stayed.
- **That two clusters on the same six cores would compare well.** One generator cost 23% more than its twin. With cores of their own, runs at once agree to 1 or 2%.
- **That one node of a cluster could run the variant.** The balancer moved leaders off it.
- `hot` was only read, not changed. A round is two replications in a row and four hops, and the one way to shorten it that we saw would let a function read an undecided value.
