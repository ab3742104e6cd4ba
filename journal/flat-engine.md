# A flatter transaction engine

The same engine runs in the Java client, and as the coordinator on the nodes. The aim was to halve its part of the servers' CPU, and to bring the client to 0.6 times.
**The engine's share was halved, and routing's was not. The servers' total moved by about 2%, which is within the noise.
The client came to 0.84 with a change to its timers that was then taken back, so no gain is claimed for it.**

## Where the time went

async-profiler, `crawl` from 2,000 clients against three nodes, on a crowded machine. A sample counts for the innermost frame of ours, so messages that the engine builds are in its share.

- On the nodes the engine had 6.1% of the CPU, and routing 4.0%. The coordinator packed its requests into a frame for one imaginary peer, watched that peer for silence, and searched each batch for renewals to send aside.
- In the client the engine had only 11%. Waking threads had 34%, the kernel's sockets 16%, and timers 9%. A store that commits twice a second was woken two or three times for each transaction by timers that found nothing to do.

## The changes

| change | engine, % of the nodes' CPU | routing | engine, % of their garbage |
|---|--:|--:|--:|
| Before | 6.1 | 4.0 | 13.1 |
| `Calls` divided; a coordinator's go straight to its node (`HostedCalls`) | 4.4 | 4.3 | 10.0 |
| `Start`, `Batch`, `Commit` and `Oracle` as state machines; no lambdas for a routed call, and no answer made for a secondary commit | 3.1 and 2.7 | 3.2 and 3.4 | 8.3 and 7.1 |

Each figure is from one profile, and the rates differed fivefold with the machine's other work. Routing's share of the garbage stayed at 10%: it is mostly builders.

For the client, a chore *rested* when its work had gone, and the driver took its alarm away. Timers fell from 9% to about 5%, in profiles whose latencies were too long for most calls to end before their first sweep.

All of it together, beside its parent on a quiet 32-core machine, both at once: three nodes on six cores, 2,000 clients, 384 at once, 24 s. The client's figure includes the generator and its checks.

| µs a commit, before and after | pair 1 | pair 2 | pair 3 | ratio |
|---|---|---|---|--:|
| Client, coordinated | 239, 208 | 252, 194 | 231, 206 | 0.84 |
| Client, direct | 338, 329 | 354, 309 | 345, 343 | 0.95 |
| Servers, coordinated | 325, 328 | 317, 300 | 291, 287 | 0.98 |
| Servers, direct | 427, 431 | 431, 421 | 441, 447 | 1.00 |

The servers' gain is within the noise. **These figures include the timers that were taken back, and were not taken again.** Those were probably most of the client's gain.

## What was taken back

That version also moved timers: the first sweep came after 100 ms and not 25, and renewals and lingering commits had one exact alarm and no polling. Three scripted tests then failed.
Each also fails on the parent for other seeds than its own:

| test | seeds that fail on the parent | with the timers moved |
|---|--:|--:|
| `aStarvedNodeIsNotTakenForOneWithTooMuchToDo` | 7 of 120 | 5 of 120 |
| `SlowClusterFaultsTest.aClusterGetsOverADeadNodeAndAPowerLoss`, with syncs of 280 ms | 7 of 30 | 11 of 30 |
| `SlowClusterFaultsTest.aSweepEnds` | 2 of 30 | 3 of 30 |

The first was [a fault of the detector](bugs/starved-node-between-probes.md). In the second a commit ends as a conflict just after the power loss. In the third one is still undecided after 30 s, with syncs of 700 ms.
Neither was traced, and 30 seeds can't show that the new timing was no worse.
A new cluster's first commit of ten keys later took 9 to 17 s with syncs of 660 to 1,000 ms, 26 s with 1.5 s, and timed out with 2 s. In 0.7.0 it passed with 2 s, and timed out with 2.5 s. `SlowClusterFaultsTest.aNewClustersFirstCommitEndsWithinTheDefaultTimeout` has 3 s as an expected failure.
The next version kept each chore to its old beat, and only spared the run that would find nothing. Those tests passed, but `HoldingBackTest.aFloodedNodeKeepsItsRateAndHoldsBackOnlyItsOwnWork`
saw a mean start delay of 482 ms, where it wants over 500. That was not traced either. So the client's timers are as they were.

Both versions are in the history: the first just before "Keep the engine's chores to their old beat", and the second just before "Leave the engine's timers as they were".
The first is worth up to a sixth of the client's CPU. [It has since come back](flat-path.md#what-was-built), once the scripted tests passed with it. Their rates over other seeds were not taken again.

## Wrong guesses, and what is left

- I expected the chains of futures to be the client's cost. Flattening them did not visibly change the engine's share there. Probably it is cache misses: each of 2,000 engines is cold when its turn comes.
- Half of the client's CPU is two sends, two receives and the wake-ups round them: caller to network thread and back, twice. Only running the engine on the caller's thread would remove the hand-offs.
  It was not tried, since an `Error` on any of the application's threads could then leave an engine half changed.
- One alarm for all engines of a thread, or waking callers in bunches, would help the generator and no separate process. Neither was built.
- A key still has a `Call`, a builder and a message for each step, and a forwarded one is copied on the way out and back. That needs a codec without builders.
- A coordinator's steps are still validated as a client's are. That is 0.3% of the CPU.
- The client copies a value three times on its way out, which is a fifth of its garbage and about 2% of its CPU.
