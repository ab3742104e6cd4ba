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

## Measured

One machine, three nodes on 12 cores, 2,000 `Store`s, `crawl` on 200,000 pages, trials of 5 s (2 s at 512), three rounds in turns. Every answer was checked, and none was wrong.

| closed loop, the same code | direct | coordinated |
|---|---|---|
| 512 at once, a second | 19,453, 19,336, 20,786 | 20,490, 21,808, 22,347 |
| Server CPU a commit, µs | 427, 394, 363 | 281, 288, 267 |
| 1,024 at once, a second | 24,483, 26,457, 25,493 | 24,155, 28,054, 27,115 |
| Server CPU a commit, µs | 416, 373, 373 | 324, 266, 286 |

| | 0.2.0 | with coordinators | ratio |
|---|---|---|---|
| `crawl` a second within 50 ms | 11,675, 25,631, 11,385 | 16,803, 20,836, 23,177 | 1.44, **0.81**, 2.04 |
| Seconds that the machine waited for its host | 127, 1, 86 | 40, 3, 1 | |
| `hot` from two `Store`s on five nodes, which stay direct | 12,745, 13,591, 13,193 | 11,677, 12,166, 14,945 | 0.92, **0.90**, 1.13 |

The two good `crawl` ratios come from rounds in which the host starved 0.2.0. In the one quiet round it was faster. In three trials at or above the peak, the coordinated p99 rose to 320 to 440 ms, where
0.2.0's worst was 141. We have not traced that. PostgreSQL was not run again.

So it saves 22 to 34% of the servers' CPU, but that did not become a higher rate. Our guess is that the three loops are the limit: the frames that it saves were the socket
threads' work, while the steps are now the loop's. Running the engine on the socket threads is the next thing to try.

On 24 separate machines of 4 cores, with 400 clients at 6,000 a second, one run each, the median generator had a p50 of 31 ms and a p99 of 63 ms direct, against 43 and 81 ms coordinated. So the crossover is below 24 nodes, and
far below what counting frames gave. No smaller cluster of separate machines was measured. The client's limit of six nodes, and its others, are cautious choices and not measured crossovers.

## The decision

The Java client stays direct by default. We first switched it on the closed-loop figures, which was too early: the search within 50 ms did not confirm them, and coordination
costs a hop and lets an unknown commit take effect later. Thin clients need the coordinator anyway. The rule by which a client would choose (`Options.Path.CHOSEN`) runs in the seeds, and no public
setting selects it.
