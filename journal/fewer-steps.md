# A third try at half the CPU for a commit

**The aim is still missed.** A coordinated commit costs the servers 0.82 to 0.89 of 0.4.0's, and a direct one 0.82 to 0.85. The changes here gave 2 to 4% and 6 to 9% of that, and more with many thin loops.

## The problem

[Two tries](flat-path.md) had left a flat profile. With exact attribution (`-XX:+DebugNonSafepoints`), most of its peaks are a first touch of something that was made some milliseconds earlier.
On the busy test machine a random read took 6 ns within 512 KiB, and 150 to 200 ns within anything from 4 MiB on. A turn costs about 150 µs beyond its commits, and a sync 270 to 450.

## What was built

CPU is in µs a commit. *Thin* is three processes of five loops on five cores, at 3,000 direct commits a second through a link agent. The machine was crowded, and switched variants differed by about 4% by chance.

| change | its own gain |
|---|---|
| [Urgency no longer spreads](bugs/urgency-spreads.md) | Syncs a commit from 0.15 to 0.11, in separate runs |
| **Socket threads follow the loops' pace.** One under a third busy used to wake for every frame. | Thin: their 292 became 169, and in another run 245 became 178. One busy loop: 67 became 61. All switched. |
| **Loops beyond one for three cores share threads** | Thin: the loops' 454 became 380, and their wake-ups 4.7 became 1.7; one run each. A stuck loop now stops the others on its thread. |
| [One sync in a bar](cadence.md) | See there |
| **A transaction's prewrites and commit timestamp are answered in one frame.** It replaces a wait of 1.5 ms for any answer, which was shorter than a prewrite. | Direct: 8.9 frames a commit became 7.6 |
| Cells in a table of hashes, locks that know their sizes, a group's log without an object for each entry, members by hash | Not timed alone. With all else, the loops gained 0 to 5%. |

## All together

0.4.0, d449778c, and d449778c without these changes ran at once on one machine of 32 cores, and changed cores for each run. Each had six cores for three new nodes, and four for its generator, with 384 at once from 2,000 clients.
Coordinated runs lasted 35 s on 100,000 pages, and direct ones 10 s on 50,000, so these are no sustained rates. CPU leaves out the compilers. The host disturbed the first run. Every audit passed.

| | 0.4.0 | without | with |
|---|--:|--:|--:|
| **Coordinated:** servers | 427; 337; 331 | 386; 297; 284 | 380; 290; 272 |
| Client | 220; 179; 182 | 187; 150; 152 | 168; 148; 146 |
| Commits a second | 8,258; 10,939; 10,708 | 8,692; 11,778; 11,936 | 8,530; 11,324; 11,441 |
| p99, ms | 87; 72; 93 | 84; 69; 85 | 84; 70; 84 |
| **Direct:** servers | 596; 465; 496 | 535; 418; 447 | 487; 392; 422 |
| Client | 381; 301; 318 | 343; 268; 292 | 320; 259; 280 |
| Commits a second | 6,443; 9,513; 8,086 | 6,649; 9,950; 8,256 | 6,497; 10,008; 8,160 |
| p99, ms | 132; 84; 150 | 149; 80; 128 | 183; 78; 127 |
| **`hot`,** 256 at once from two stores, 6 s: a second | 8,161; 7,960 | 9,729; 9,947 | 9,732; 9,515 |

**The longer waits cost a coordinated closed loop 2 to 4% of its rate.** The servers used only about half of their cores there, so the time of a commit set that rate, and not its CPU.

## Against the floor

The bare program takes 58 to 70 µs in all, at three times the rate. This is the third coordinated run. The parts of each row are scaled from a profile.

| | µs | why it stays |
|---|--:|---|
| Clients' sockets | 62 | Over half is the kernel, whose four frames take 17 in a bare program. Each finds its socket cold, and loopback charges the sender for the receiver too. |
| The loops' turns | about 50 | A turn sleeps, wakes others, and writes to both peers. Fewer turns make each of a commit's 16 hops longer. |
| The loops' work for 13 requests and 30 applied commands | about 85 | Parsing and encoding are a fifth. No other step is over 5. |
| The log | 21 | Syncs, which are now 4 ms apart |
| Rows, compactions and the rest | 55 | [flat-rows.md](flat-rows.md) |

## What lost

The first five are [one patch](fewer-steps.patch), unsafe and for timing only. They were switched about twelve times each in one run, where the plain code did 8,290 a second at 302 µs for loops, sockets, log and writes.

| tried | result |
|---|---|
| Lock and commit the primary in one request, after the other keys | 315 µs. Thin: a frame fewer, and no less CPU. It also makes more outcomes unknown. |
| No requests for secondary commits: a packed list of starts for each node | 315 µs, though 5% less in a shorter run |
| No second check of a coordinator's requests, and no routes in their answers | 303 µs |
| Followers' locks as slices of their entry | 305 µs. All four together took 324, though 8% less in the shorter run. |
| **Answer once the locks are durable,** with the decision after that | **9,433 a second at 280 µs, the only clear gain.** Thin: none. `hot`: 3% more. To be safe, a primary would have to list its keys, and expiry, recovery and clean-up would have to ask them all. That was not built. |
| [One entry for a bucket in a bar](cadence.md) | No gain |
| The loop serves all sockets itself | 310 against 322, within the noise, and the one thread that limits a node takes 30% more |
| Netty's io_uring, with direct clients on the loop | The loop took 4.6 and 4.7 times what it spent in `Node.receive`, against 4.3 and 4.5 with epoll |
| Turns 1 ms apart, and not 0.5 | The same CPU, and 18% fewer commits |
| [Holding back 16 KiB](flat-path-held.patch) from the second follower | 234 against 239, within the noise. Its test still fails, untraced. |
| The JVM's options, in two or three pairs each | Less inlining and unrolling: the loops took 2 to 4% more. Other prefetching: nothing. More inlining: 4% less, with over twice the compiling. The parallel collector: 4 to 7% less, much of it lost to collecting. |

Nothing cheap was found in the client. A third of its CPU is the kernel's sockets and waits, and a seventh the wake-ups of the generator's threads.
A round of `hot` is still two replications in a row: of 13 ms on the crowded machine, a prewrite and a commit took 5 each.

## Wrong guesses

- **That what a profile charges to a step is saved by removing the step.** Four of a commit's 13 requests could go with no effect that we could measure. Perhaps the next step pays for the same cold memory.
- **That the waits were at work.** Two of them had been mostly off under load, and only switching their constants showed it.
- **That `cluster up` passes `LHSTORE_JAVA_OPTS` on to its nodes.** One run compared eight equal variants.
