# Serving 2,000 separate clients

## The problem

Two busy clients got 34,000 `crawl` transactions a second from 12 cores, and 2,000 thin ones about 6,000. Each node's loop was full while
most cores idled. A profile of such a loop had 46% in the kernel and about two thirds in sockets: sending 39%, encoding 7%, and polling,
receiving and parsing about 19%. A thin client's frame holds one or two requests, so nothing is shared.

## Method

Hosts were shared, and two runs of one build differed by up to a half. So wherever a variant could be switched inside a run, it was: every
3 s, by the wall clock, in all processes at once, and the figure is the median of its seconds without the first after a switch. Those rows say
*switched*. The others are single runs, and only large differences in them mean anything. "12 cores" is three nodes on 12 cores of a 32-core
VM, the generator on the other 20, 500,000 pages. "4 cores" is three nodes on half of an 8-core VM, 100,000 pages. All are closed loops
unless a rate is given.

## The result

On 12 cores, 19,000 a second held for two minutes, with splits and clean-up running: p50 21 ms, p99 34, and no second's p99 over 46, on 8.4 cores. That is one run. An earlier one at 21,000,
in which the host took three of the VM's cores, committed them all with a p99 of 236 ms.

## The roofline of a frame

At 23,000 a second on 12 cores a commit cost the servers 392 µs: socket threads 208, loops 94, the log 17, and the rest storage, before
its cleaner had started. Clients sent about 9.5 frames for a commit and got about as many, so a frame in and one out cost about 21 µs. Two thirds of
that is the kernel, which on loopback includes the receiver's half of TCP and the interrupt that wakes it. With no cost at all in Java the pair would be
14 µs and the commit 320. With cleaners and merges at work, storage takes about 3 cores more. So 12 cores top out near 27,000 a second at full use, and
what is left to gain is in fewer frames and in storage, not in the code around a system call.

The generator had to be ruled out too. It had 8 network threads for 2,000 stores, at 280 to 340 µs a commit on them, which would have capped it near 25,000.
It now gets three fifths of the cores.

## Socket threads

| | without | with |
|---|--:|--:|
| One node on 4 cores, one replica, 300 at once | 7,863 a second | 12,038 |
| Three nodes on 4 cores, started at 55% of a core | 5,779, at 512 µs | 5,567, at 615 µs |

So they pay where there are idle cores and cost where there are none. They therefore start by processor time and not by the clock: a loop that
gets three quarters of a core is the bottleneck, and is not being starved. A socket moves between threads while it is open, so peers, HTTP and a few
busy clients never pay for a hand-off. [The earlier loss of a socket thread](threads.md) was real, for a few clients.

Several loops in one process were not built. The loop is now a quarter of the cost, and four nodes on 12 cores did no better than three (20,922 against 21,289,
single runs), nor five (20,296 against 23,001).

| also tried | result | kept |
|---|---|---|
| Netty's io_uring in place of epoll, on one loop | 5,404 a second against 8,769, single runs. With sockets moving between threads it stopped answering; we did not find out why. It saves entries to the kernel, and the cost is inside TCP. | no |
| Handing over after 32 frames, not a whole turn's | 22,240 against 21,690, switched | yes |
| An answer waits 1.5 ms for the client's other answers | 23,515 at 363 µs and p99 34 ms, against 22,240 at 416 µs and 38 ms, switched. With 3 ms: 22,488 at 406 µs. | yes |
| Three carriers for the generator's virtual threads, not 20 | A quarter of the wake-ups, and 21,612 against 23,001, single runs | no |

A node with two cores has no socket threads. With one replica and 2,000 stores it did 0.78 to 0.86 times the released version's rate in four pairs of runs, with 37% of its loop in writes
to clients. Once a busy loop gathered answers too, five pairs gave 0.79 to 1.23, with a median of 0.89. That is within the noise of both no change and the earlier loss.

TLS, with the JDK's provider, on 4 cores: 3,558, 3,604 and 5,387 a second against 5,465, 5,290 and 5,536 without, each pair on one machine. That is 2 to 58% more CPU for a commit.

Requests still allocate. No method of ours reached 4% of a loop, and the collector's threads were under a tenth of a core.

## When to send

There were five rules: a rest between a busy loop's turns, a signal that cancelled it for hot rows, a gap between a node's flushes that grew with
the round trip, the same for clients, and a client's gap that grew with its load. Commits have since lost most of their frames between nodes, so the rest
was measured again, switched:

| longest period of a turn | none | 0.25 ms | 0.5 ms | 1 ms |
|---|--:|--:|--:|--:|
| `crawl`, 2 stores, 8 at once, 4 cores | **1,612** | 1,378 | 1,302 | 1,166 |
| `crawl`, 2 stores, 300 at once, 4 cores | **12,716** | 12,057 | 12,673 | 10,415 |
| `read`, 2 stores, 4 cores | **36,894** | 34,431 | 33,417 | 24,556 |
| `hot`, 2 stores, 128 at once, 4 cores, with the signal | **6,981** | 6,008 | 6,380 | |
| The same without the signal | | 6,403 | 6,088 | |
| `crawl`, 2,000 stores, 4 cores | 5,330 | 5,409 | **6,492** | 5,403 |
| `crawl`, 2,000 stores, 12 cores (p99, ms) | 18,990 (52) | 19,475 (48) | **20,107 (43)** | 18,850 (43) |

The rest now pays only for a crowd, where it saves the senders from waking the loop. So only a crowd's loops rest, and the signal and the client's gap
are gone. `Restraint` stays: without it `hot` did as many a second, with a p99 of 477 ms and not 130.

The gap by round trip had delayed every frame of a flush, even those for a connection that had nothing to gather. It is now kept for each connection, with
a small burst. On 33 two-core machines at 7,500 a second from 100 stores, switched every 10 s:

| gap, burst | p50, ms | p99 of a second, ms |
|---|--:|--:|
| None | 97 | 252 |
| **The handshake's round trip, up to 4 ms; 3** | 86 | 160 |
| 2 ms; 1 | 87 | 166 |
| 4 ms; 1 | 103 | 186 |
| 8 ms; 1 | 103 | 181 |
| 8 ms; 3 | 100 | 170 |

The released version had 131 and 270 ms there over a whole run. Those machines were about 85% busy, mostly with the tunnel that carried their packets, and no gap changed that much.
A forced rest of 1 ms gave 80 ms in that run, and nothing in a second one.

## What each regulator gains

Measured again with [a node as coordinator](coordinator.md), each switched off alone inside one run on 12 cores. Each cell has the trials of 2 or 3 s in order.

| regulator | load | with | without |
|---|---|--:|--:|
| `SocketThreads` | 2,000 direct stores, a second | 25,700, 22,600 | 9,000, 8,700 |
| | Coordinated | 27,600, 25,800 | 16,100, 17,800 |
| `Lanes` | `crawl` from one store | 47,900, 51,500 | 32,300, 35,500 |
| | `read` from one store | 122,000 | 44,300 |
| | `crawl` from two stores | 41,400, 48,400, 48,100 | **49,800, 54,000, 52,300** |
| `Restraint` | `hot`, 256 at once: a second (p99, ms) | 14,800 (120), 14,100 (121) | 15,400 (664), 14,200 (676) |
| `FlushPolicy`: the answers' wait | 2,000 direct stores | 25,700, 22,600 | 23,700, 23,500 |
| The loop's rest | The same; loops' µs a commit | 86, 93 | 96, 103 |

`Lanes` opens a second thread sooner than two stores need it, which costs them a tenth. Opening at 92% busy and not 65% gave them 52,500, but `read` from one store only 72,100, so the threshold stays.
The flush policy's waits move the rate by less than the noise of such trials. Their gains are those in the tables above, and in [its own entry](flush-policy.md).

`Lanes` and `SocketThreads` share work among real threads, which the simulator does not have. Only their rules have tests of their own.

## Overload

Superseded by [admission.md](admission.md): the client's window is gone.

Offered 14,000 a second on 4 cores, the released version committed 2,587, and this one without admission 2,771 to 4,659, where a closed loop does 5,000 to 9,000. Work in
progress grows until locks need renewing, requests are sent back after a second, and readers ask about locks. A node's `request-limit` is far too high to help, and a refusal
costs a frame, as the work would. So the client holds back, by a window on its calls in progress: 7,722 and 9,192 a second in two runs. On 12 cores, 50,000 offered gave 23,293, against
23,001 in a closed loop (with the first threshold, below).

- The window counts calls and not transactions. Otherwise functions that fetch a page for a second would use it up, and a nested `transact` would wait for itself.
- **The first threshold, 40 ms, was wrong.** On the 33 machines ordinary answers came about that late. Stores in two generators of ten closed their windows, which relieved nobody, and starved until
  their calls timed out. At 100 ms none did, and the overload figures were as good.
- The waiting calls are served in order, so after a long overload latency is back only when the backlog is gone. Failing them early would break callers that start more work than the
  cluster can do and wait for it.

## What got slower

From two stores on 4 saturated cores, pairs of runs on one machine gave 9,989, 9,397 and 10,895 a second against the released version's 11,896, 11,822 and 11,205, and a fourth pair, with a host that took
two cores, 4,434 against 8,345. The loops used as much CPU as before. The value cleaner's passes took 0.3 to 0.6 cores and not 0.1, and the compilers, 40 s after the load, 0.3 and not 0.1.

## Many nodes on one machine

Ten nodes with 1,024 buckets on 8 cores, at 750 a second, 15 s after the load, had a p99 of 81 to 1,237 ms on four machines, with 1.2 to 1.7 cores compiling. With only the quick compiler it was
29 to 49 ms, so a local cluster with more nodes than cores now runs that way. Raising the optimizer's thresholds was worse (196 and 279 ms), since code stays longer in its slow, profiled form. The AOT cache was not
tried: in JDK 25 it holds classes and profiles, but no compiled code. Forty nodes with 4,096 buckets on 32 cores, which the generator shared, then carried 3,000 a second from 200 stores with a p50 of 55 ms and a p99 of 127.
Their loops took 14.5 cores, in 77,000 wake-ups a second, and the generator's network threads waited for a core eight times as long as they ran. With four cores of its own for the generator, p50 was 24 ms and p99 171.
We did not find what makes that tail.
