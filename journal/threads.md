# Threads and sockets of a node

This is about a few busy clients. [Thousands of thin ones](crowd.md) changed the answers on socket threads and on pacing.

## The problem

The budget is 160 µs of CPU a commit, and a system call or a wake-up costs 3 to 15 µs. A transaction is about twenty hops
deep, so any cost that is paid for each hop, and not shared by a batch, uses up the budget by itself.

## What was built

The node runs on the Netty event loop that owns its sockets. A turn reads every ready socket, runs timers and workers'
completions, and flushes once: one write a connection. The log, the row writes, point reads and bulk work each have their
own threads. Two nodes share one connection in both directions.

## Method

`bench crawl --pages 100000` on three 4 GiB nodes, 25 s of warm-up and 15 s measured. CPU is from `/proc`, by thread,
without the JIT compiler. The 32-core machine had a load of 50 to 90 from other work, which changes batch sizes from one
minute to the next. So each variant ran **at the same time** as another, and only the two figures in a row compare.
Latency meant nothing there. `threads.patch` has the variants, behind system properties.

| load | A | µs a commit (turns a commit) | B | µs a commit (turns a commit) |
|---|---|---|---|---|
| 4,000/s | plain | 757 (1.3) | turns at least 0.5 ms apart | 719 (0.7) |
| 4,000/s | a separate thread for sockets | 769 (1.7) | turns at least 1 ms apart | 666 (0.5) |
| 4,000/s | plain | 1,066 (4.3) | point reads on the loop | 920 (3.0) |
| 256 at once, on 3 cores | plain | 243 (0.7) | turns at least 1 ms apart | 298 (0.3) |
| 256 at once, on 3 cores | plain | 190 (0.6) | turns at least 2 ms apart | 257 (0.2) |

The storage layout changed between the third row and the fourth.

## What it showed

- **The cost follows the number of turns.** At 5,000 a second and with like code, 2.0, 2.9 and 4.6 turns a commit cost
  443, 552 and 687 µs: about 90 µs a turn, with the frames and fsyncs that it causes. CPU a commit at a moderate rate says
  little about the peak.
- **A separate socket thread lost.** It had no run beside the plain loop. Against the plain loop of the minute before, at
  a like load, it doubled the context switches (6.9 a commit against 3.3), and loop and sockets took 305 µs against 232.
- **Reads on the loop save 14% at low load, and were rejected.** They lengthen the one thread that bounds a node's peak
  (467 µs against 407), and one read from a cold disk would stall every bucket.
- **Lingering was a wrong guess here.** It was expected to be the main gain. With saturated cores the run queue makes the
  batches anyway, and the paced runs cost more. Those pairs shared their cores with other work, so this is weak evidence
  against it, not proof. It also adds to every hop, which a hot row's rate cannot afford. On an idle machine a short pace
  did pay, and is now built: see [speed](speed.md).

In the first profile (8,000 a second) the loop was 32% of all CPU: system calls 8, parsing frames 2.5, encoding under 1.5.
So frames are copied through one reused array and not parsed in place. Aliasing would save about one per cent, and a key
that the node kept would pin its whole frame.

## Checked against Netty

Read: its guide to reference counting, `SingleThreadIoEventLoop` 4.2.21, and the decoder's `channelReadComplete`.

- A decoder owns its input and releases it. The fuzz target asserts that every buffer ends with no references.
- With auto-read off, a decoder keeps reading until it has one whole frame. Back-pressure is so bounded by a frame.
- Writability is only advice: `write` queues without limit. `Connection` counts the bytes itself and drops frames.
- The loop logs an exception from a task or handler and carries on. `NodeLoop.guard` turns that into a stop.
- Name lookups and TLS handshakes would run on the loop by default. Both are given threads.

## Found by trying large values

Sixty readers of one 8 MiB value ended a small node with a full heap, and then its successor. Requests were bounded, and
the network's queues, but not the values between the disk and the network: nobody knows their size before the read. Now a
reading thread that has allocated over 512 KiB waits for the loop's next flush. That needs a read task to stop after a
large value too, in `SharedRows`. With both, the sixty readers take 6 to 17 s on 512 MiB nodes, since replies beyond the
network's limit are dropped and asked for again.

## HTTP on the node's port

A second port needs a default that collides with nothing, a second TLS setting and a second rule about loopback. The
first byte tells HTTP from frames, so one port and one rule serve both. The price: under TLS, a health check needs a
client certificate.
