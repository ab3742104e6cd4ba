# A node takes a thin client's steps

## The problem

With 2,000 thin clients, 24 of a commit's 39 frames are with clients, and each costs both ends a system call. Between a few nodes, frames
share packets. A prototype that had one node run the first reads and the whole commit cut server CPU from 483 to 315 µs a commit, lost 13 to 23% on
`hot`, and by counted frames stopped paying at 45 to 60 nodes (design-study figures). It wrote the commit a second time, and failed 2 of 600 seeds.
The same requests also make a client in another language small.

## Why the prototype failed

Its failures were commits that took effect after their client had been told "unknown". We did not replay them, but read the checker: it bounds an
unknown commit by the next timestamp that anybody takes, since "a client that has given up takes no more timestamps". That is true of a client that
takes its own. It is no promise, and no protocol in which a node takes the timestamp can keep it: the request may still be in the network. Two ways to keep it were
rejected on paper. A timestamp that the client takes first costs the frames that were to be saved, and must be taken again whenever a read mark is higher. A last allowed
timestamp in the request would make an answer depend on clocks.

So the checker drops that bound for handed-over commits alone, and the manual says to ask for the outcome, and not to read the keys. What must hold is that
nothing takes effect after anybody was told that it did not.

## Only the primary says no

A direct client that has not sent its decision knows that the transaction did not commit. A coordinator never does, since a repeated request may be at work elsewhere.
So a *shared* commit that gives up sends the primary a check that rolls back, and reports the answer; it rolls back secondaries only after that, and
commits them with the primary's timestamp and not its own. That is all that `Commit` had to learn. It also makes failover free: a Java client that hears nothing for a
second runs the commit itself, as one more copy.

We considered letting a coordinator say "I never sent the decision", which a client that sent one copy could take as a failure. A network that repeats a frame breaks that.

**A wrong guess.** At first any small commit could be handed over. Three of 400 seeds then made no progress in time: a write to a bucket without a quorum, which fails
for certain when direct, ended as unknown, and its worker spent another timeout asking. The client now hands over only if it writes a key that it has just read, and makes that the primary. A thin
client that writes blindly to such a bucket still gets "unknown".

## Where the code runs

`core` may not use `client`, so `protocol` has the interface, and the server and the simulator join the two. The engine runs on the node's loop, with the node's router as its only peer. So it needs
no table, its requests get a client's checks, and the two-forward fence covers them unchanged. In one profile on a busy machine, the engine's own work was about an eighth of the loop's time.

A coordinator can't know a value's size before it has come. It keeps values up to 1 MiB for each request, always keeps the last to arrive, and marks the others as omitted.

Five planted bugs (`shared-commit-*`) were each caught within 200 seeds, and by `CoordinatorFaultsTest`.

## First measured

One machine, three nodes on 12 cores, 2,000 `Store`s, `crawl` on 200,000 pages, three rounds in turns. Closed loops of 512 and 1,024 cost the servers 266 to 324 µs a commit
coordinated, against 363 to 427 direct. But the search within 50 ms gave 1.44, **0.81** and 2.04 times 0.2.0, and the two good ratios came from rounds in which the host starved 0.2.0. In three trials
at or above the peak, the coordinated p99 rose to 320 to 440 ms, where 0.2.0's worst was 141. So the Java client stayed direct until that was traced.

On 24 separate machines of 4 cores, with 400 clients at 6,000 a second, one run each, the median generator had a p50 of 31 ms and a p99 of 63 ms direct, against 43 and 81 ms coordinated. So the crossover is below 24 nodes, and
far below what counting frames gave. No smaller cluster of separate machines was measured. The client's limit of six nodes, and its others, are cautious choices and not measured crossovers.

## The tail was saturation

Separate runs differ by more than the variants do, so from here on the variants were switched inside one run, on one warm cluster, with trials of 2 or 3 s.
[The patch](coordinator-variants.patch) has the switches and the program that drives them. Every answer was checked, and none was wrong.

| offered, a second | direct: p50, p99, ms | coordinated | coordinated, with no start delay |
|--:|--:|--:|--:|
| 20,000 | 22, 31 | 16, 27 | |
| 24,000 | 27, 109 | 33, 254; in another run 29, 62 | |
| 28,000 | 137, 328 | 167, 391 | 115, 225 |

Direct clients have the same tail at the same rates. A search starts at the closed-loop peak, so its first trials are in overload, and their p99 is only the length of a queue that grows.
Nothing stalls. The limit is the three loops: at 27,000 a second and 100 µs a commit each is 90% busy, while five of the twelve cores idle.

## Getting work off the loops

A loop's profile is flat, and mostly cache misses. The coordinator's engine is about a fifth of it, the peers' sockets another fifth, applying entries an eighth, and reads a twelfth.
Each row has two closed-loop trials with 768 at once, and CPU is in µs for a commit.

| three nodes | a second | loops | socket threads | kept |
|---|--:|--:|--:|---|
| Direct | 25,700, 22,600 | 86, 93 | 157, 170 | |
| Coordinated | 27,600, 25,800 | 98, 105 | 77, 84 | yes |
| The peers' sockets on a thread of their own | 25,500, 23,800 | 88, 94 | 102, 108 | no |
| That, and no reads on the loop | 26,000, 24,100 | 84, 92 | 105, 111 | no |
| *Another run:* coordinated | 25,000, 27,300 | 108, 99 | 82, 80 | |
| Engines on two socket threads, sending through their node's router | 27,600, 26,800 | 94, 95 | 101, 104 | no |
| Engines on two socket threads, with their own table and connections | **30,300, 31,900** | 76, 72 | 118, 112 | no |
| Two busy direct clients, for comparison (one trial) | 36,400 | 57 | | |

**A wrong guess:** that moving the engine would free its fifth. It frees about half of that, since fourteen requests and their answers then cross between cores in place of two. Twice as much goes to
*forwarding*: two requests in three pass through a second loop.

Only engines with their own connections avoid that. They gave a fifth more at the peak, and at 28,000 offered a p99 of 53 and 61 ms. We did not keep them. Their sending is outside the
[two-forward fence](two-forward-fence.md), so a request could take three hops or be refused in a run without faults. They would also be a second coordinator beside the loop's, which a node needs at low load, and one that the simulator
can't run. And more nodes on the same cores give about as much with no code: five did 29,200 and 23,800 coordinated, against 18,000 and 19,600 direct, on a host that was short of CPU.

Reading the forwarded path did show one waste. Forwarding gave each secondary commit an id, so its leader hurried the entry and sent an answer that nobody read. They now go unanswered, as a direct client's do. That was not timed by itself.

## The decision

The Java client chooses by the rule. In a small, crowded cluster it has the shorter tail at the same rate, the higher peak, a quarter less CPU on the servers, and a sixth less in the client. The price is a hop, and
that a commit whose outcome is unknown may take effect later. It has not been measured on two to six separate machines.

Beside 0.2.0, in turns, with the commands of [the manual](../docs/performance.md), which has PostgreSQL's figures:

| a second | 0.2.0 | this release | ratio |
|---|---|---|---|
| `crawl` within 50 ms, 2,000 stores on three nodes | 19,181, 24,053, 24,996 | 23,750, 25,954, 26,460 | 1.24, 1.08, **1.06** |
| Its server CPU for a commit, µs | 374, 375, 348 | 278, 269, 259 | |
| `crawl` within 50 ms, two stores on five nodes | 50,633, 45,308, 46,261 | 47,797, 53,089, 43,569 | **0.94**, 1.17, 0.94 |
| `hot`, two stores | 14,854, 13,998, 14,398 | 13,159, 13,974, 13,337 | **0.89**, 1.00, 0.93 |

The aim was 1.4 times, and the host starved 0.2.0 in the first round. Three loops cap both versions, so the saved CPU is left idle. Two stores stay direct, so what they lost is not the coordinator's. It was not traced.

One thing more is open. In two of three searches on five nodes, the first trial at the peak, about 30,000 a second, committed 15,000 to 18,000 in its second with a p99 of 1.1 s, and the next trial caught up at 37,000. All twelve cores are
busy there. A start delay that grows and then falls would give that shape, but its gauge was not read, and one run on a slower machine did not repeat it.

Coordination may also do worse in overload. Offered 25,000 a second where the peak was 14,000, on a busy, shared machine, three nodes committed 13,700 direct and 11,100 coordinated, in one run each. A client that hears nothing for a
second takes the steps itself, so work may be done twice just when there is no room for it. On that machine, cold processes that were offered 10,000 a second from their start were still seconds behind after 20 s.
