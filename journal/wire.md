# The codec and the sockets of a commit

**Nothing here made the product faster.** Message classes from a generator of our own saved 6.7% of the servers' CPU, which was too little for
their price. No way of using protobuf's own classes saved any time, and the sockets had no large item left that was not the kernel's work for a frame.

## The problem

Of the 337 µs that a `crawl` commit cost three nodes, protobuf took 51, Netty and framing 27, the kernel's sockets 37 and wake-ups 36. The aim was to halve each.
Protobuf also made 51 of the 80 KB that a commit allocates: 25 in parsing, and 16 in builders of the five most common types. protoc's classes parse into a builder and then
copy it into the message, and reach each inner message through an interface, which keeps the compiler from removing either.

## The candidates

40,001 frames that one node received under `crawl` from 2,000 clients, 637 bytes on average. *Parse* includes the commands in log entries. *All* also builds a frame of forwards and
answers, and encodes it. Times are a thread's CPU for a frame, the median of five JVMs, with the variants running at once on a crowded machine. `perf/CodecBench.java` is in the patch.

| | parse, ns | bytes | all, ns (range) | bytes |
|---|--:|--:|--:|--:|
| **protoc's classes, as we have them** | 622 | 1,649 | 1,055 (964 to 1,121) | 2,533 |
| With aliasing, into one copy of the frame | 615 | 1,705 | 1,028 (1,000 to 1,111) | 2,590 |
| With the compiler told to inline parsers and builders | 690 | 1,691 | 1,012 (999 to 1,029) | 2,533 |
| protoc's lite classes | 940 | 1,158 | 3,421 (3,192 to 3,541) | 1,657 |
| Our own generated classes | 449 | 1,135 | 622 (621 to 637) | 1,594 |
| A later run: protoc's classes | 420 | 1,649 | 568 (536 to 909) | 2,533 |
| The same run: hand-kept readers that reuse one builder for each type | 428 | 1,295 | 815 (655 to 888) | 2,137 |

- **Aliasing** trades an array for a slice object, and a kept key would pin its frame.
- **Lite** has no builder's copy, but goes through a table of all of a type's fields to write it. `Response` and `Frame` have many.
- **QuickBuffers** was not measured: we could fetch its runtime, but not its generator. Its messages are mutable and reused, so every place that keeps one would have to change.
- **A slimmer schema** was not built. A `oneof` for the rare messages in `Response` would save about 1 KB a commit by arithmetic. It can't hold lists, nor `table` and `moment` together.

## Our own classes

[wire-generated.patch](wire-generated.patch) is a plugin of protoc, with the usual methods and the same bytes, so that only the few users of reflection changed. The library still reads and
writes every value. A parser fills the message itself, a builder holds the very message that it will return and copies it only if changed after that, and all calls are on final classes.

Three nodes on six cores, 2,000 clients, 384 at once, 200,000 pages, 30 s. Both builds ran **at the same time** on one 32-core VM, and swapped cores in each run.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| protoc's classes, µs a commit | 360 | 332 | 349 | 317 | 343 | 311 |
| Ours | 342 | 309 | 321 | 292 | 321 | 292 |
| Saved | 5.0% | 6.9% | 8.0% | 7.9% | 6.4% | 6.1% |
| protoc's, commits a second | 12,697 | 13,896 | 11,866 | 14,415 | 13,239 | 14,397 |
| Ours | 13,445 | 14,589 | 12,550 | 15,350 | 13,857 | 15,326 |

The load generator used 0.87 to 1.00 times the CPU for each checked answer, depending on its cores. The servers allocated about a quarter less, going by the share of classes that did not change.
In one profile of each, protobuf fell from 13.9% of the servers' CPU to 11.2%, and from 6.7% of the client's to 4.8%.

We had set 8% as the price of keeping 1,200 lines that do a library's job, so it stays a patch. It would also end `getAllFields` and `TextFormat` on messages, except through a slow copy.

The patch has a test of every type against the library's `DynamicMessage`, with random and damaged input. It wrote the 40,001 frames back byte for byte, and passed 1,000 seeds and the simulator's 957 tests.
Jazzer was not run on it, nor the tests of `cli` and Python, nor `bin/release`. Writing it found [one bug](bugs/deep-frame-overflows-stack.md).

## The sockets

One profile of that build, on a crowded machine at 5,500 a second, scaled to 320 µs. A coordinated commit is two frames from the client and two to it.

| µs a commit | | what could be had |
|--:|---|---|
| 33 | Sending in the kernel, of which 11 to peers | Only by fewer frames. Over half is the receiver's side of TCP, which loopback charges to the sender. |
| 7 | Receiving in the kernel | The same |
| 31 | Netty, our handlers and `Outbox` | No method has over 1.1. Buffers take 4.6 in all. We take the rest for cache misses on each connection's objects, but had no counters to show it. |
| 15 | Resting between turns, and waiting in epoll | Only by longer turns, which [lower the rate](crowd.md#when-to-send) |
| 8 | Waking the threads for the log and the rows, and their waits | Only by fewer batches |
| 2.4 | Asking the kernel for each connection's resends | Most, but loss would be noticed later |
| 1.3 | Timing requests for the metrics | Most |

Clients sent 0.75 bare acknowledgements for each frame, and nodes 0.05. One for each commit can't be avoided, since nothing follows its last answer. Within a machine, avoiding the other half would
cost about as much in `setsockopt`, by our estimate. None of these was built: each is under 1%, and below what we can measure. io_uring was not tried again, since it saves a tenth of the kernel's part of a frame at most.

A bare program with the same frames, hops and log needs 58 to 70 µs in all. So what is left to gain here is Netty's 31 and protobuf's 51, and both only by replacing the library.

## Wrong guesses

- **That parsing without builders would halve protobuf's cost.** It nearly does in a loop that has everything in its caches. In a node, copying bytes and first touching each message stay.
- **That three alternating runs could show a gain of this size.** They gave 554, 451 and 337 µs against 437, 318 and 300, or 0.71 by the medians, because the host was busy at first. Even the
  runs above would give 0.84 if only those on the first six cores were compared. Run both builds at once.
