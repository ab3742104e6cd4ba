# Benching: a restart beside a dead node

## The problem

Under [the restart rule](restarts.md), a restarted replica never stands in for a missing one. So with A dead, a clean restart of B stopped
their buckets until an operator came. With a zone down, one restart of an oracle member stopped every commit. Two scripts on real processes showed both.

## The rule

Once A is away, B and C, the *pair*, commit that every quorum needs both. Each then holds every commit, so either may come back from an old disk.
A design study model-checked the phases in [the architecture](../docs/internals/architecture.md#durability-and-restarts) (its figures: no violation in 909 million states), and found a
loss for each condition that it dropped. Those are the eleven plants `bench-*`, with `late-acks` and `late-votes`. `BenchingTest` plays the stories. The 5,000 random runs
of `RaftSimulationTest` found a violation for only five of the eleven, so the scripts are needed.

The study also had a witness in memory and a farewell at a clean stop. By its arithmetic the witness adds little to a bench (0.009 operator calls a year against 0.010), so neither was built.

## When to bench

These times now hold only for groups that [nobody can release](release.md#when-to-bench).

A bench has a price: until it ends, losing B or C stops the group even if A is back.

| question | decision | why |
|---|---|---|
| A's process has ended | After 3 s | A returns unproven, and so needs both B and C anyway: the price is almost nothing. Sooner would bench at every quick restart, for four entries a group. |
| A is only silent | After 15 s | It may return proven. **0.4.0 rode through a partition that moved straight from A to B. After 15 s we no longer do.** The study advised 30 s, but repair begins at 33 s, and a machine that loses power is only silent. |
| Only the leader misses A | Never | A could still succeed that leader. The table must call A down. |
| One of five is away | Never | Four of five ride through restarts already, and would lose their spare. |
| When to leave | At A's first beat, unless it is [far behind](laggards.md) | In a simulated restart that took 0.2 s, as long as A's proof. But not while one of the pair is unproven, since A may go again. |
| `--trust-disk` | As without | At first never. But it [speaks for one node only](bugs/trusted-node-benches-nobody.md). |

Our first form waited for the table for a dead process too. In a simulated rolling restart that took 5.3 s, where the script allows 5. Now another node's frame that names A as silent will do.

A rolling restart may go on as soon as the last node is proven, as before. `node ready` and `node ok-to-stop` wait for a bench's end all the same.

## A clean stop

Those waits left [a gap](bugs/clean-stop-before-the-bench.md), and a node that gets SIGTERM knows what is coming. So B stays until each of its groups is in the phase that its absence needs, for 5 s at most.
It counts the voters that it has heard since it began to leave. With a bare majority the group should be benched, and with more it should be open. Only the timing changes, and no quorum.

| case | decision |
|---|---|
| A's process has ended | It is benched without the 3 s. |
| A is only silent | Once the table calls it down, after 3 s and not 15. At once would turn a pause of 2 s into an outage for as long as B is away. |
| All stop together | Each has heard the others, so nobody waits or benches. |
| B is unproven, or a majority is gone | Nothing could commit, so it does not wait. |

Benching every dead process at once would cover a crash of B too. It was not built: each quick restart would cost four entries a group, and a power loss that takes the machines a moment apart would leave pairs that need `--lost`.

The first step off a bench used to wait for the leader's next heartbeat after A's first beat, or for its turn among thousands of groups, up to a second. It is now taken as the beat arrives.
In the simulator one of the pair may die 30 ms after A resumes, which failed before. What is left is the rule's own: one commit, and the next entry's way to the other of the pair.

## What the model left out

| case | decision |
|---|---|
| The table | A bench's steps don't count as a change of members. Otherwise a lost zone would change every placement several times, for all nodes and clients. |
| Resting | A benched group rests with up to 1 KiB of entries in memory. Dropping them would cost A a snapshot of every idle bucket. Erasure therefore expires resting tails too. |
| Repair | The leaving entry puts the learner in A's place. Leaving first and then moving would pass through three configurations in which a restart waits for A. |
| Other moves | A replacement [keeps the bench](shared-votes.md). A change in the number of votes ends it, so a restart in those few round trips still waits. |
| Splits, snapshots | The bench is part of the configuration, so a child or a copy begins with it. |
| Hand-overs | A successor waits until entering or leaving is over. |
| Leases | Rounds use the same quorum. |
| Full disks | Every "can the others do without it?" asks `Quorum`, so one of the pair is never left behind. |
| An emptied one of the pair | It counts as present before its table is confirmed, if the others are an ordinary quorum. Otherwise the control group would wait for its own confirmation. |
| Twins | The older of two processes holds the entering entry, so it can join A only through the other of the pair, which refuses it. This is by reading: no test has it. |

## One of the pair is lost

C is *given up* by `node trust --all --lost C`, or by a recovery that removes it. It then counts like an emptied replica that agrees to everything, which the model covers: A and B must be
an ordinary quorum, and they leave the bench at once. Nothing is logged. The risk is that C returns with its disk, and makes a pair with an old copy of B. That is another promise than
"this disk is current", so plain `trust` does not imply it.

## The oracle and the control group

They replace members in a lost zone at once. With three zones, replacing both would put three of five in one zone, and a zone that flaps gets no seat back. So the lost zone keeps one seat.
Four of five are then up, which rides through restarts and one more death.

## Cost

Sixty idle buckets on three simulated nodes send about 680 Raft messages a second beside a dead node, and 113 once it is benched.

On real processes, with 3,000 idle buckets on three nodes and three cores of a busy machine, in three alternating runs each:

| | 6197bf5a | with benching, and that day's other changes |
|---|---|---|
| The survivors' CPU in the first 6 s after a kill | 4.6, 4.0, 5.6 s | 5.2, 6.4, 5.6 s |
| The same from 8 s to 13 s | 2.5, 2.4, 2.5 s | 2.1, 2.1, 2.1 s |
| From the node's start until `node ready` | 6.0, 5.2, 4.8 s | 5.9, 5.5, 4.6 s |

We expected rest to save much more than that, and did not profile what is left. Latency under load in a rolling restart was not measured.

## What is left

- A crash before the bench still waits for A. So does a power loss from which A never returns: that is `node trust --all`.
- A leader that restarts on the bench may no longer have its entries. A then needs a snapshot even of an idle bucket.
