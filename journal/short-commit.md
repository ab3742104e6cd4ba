# A shorter commit, still without clocks

## The problem

On separate machines an update took 11 to 15 loaded round trips, and the network's queues were made by its own 62 frames.
`RoundTripsTest` at feature level 1 shows the depth: ten round trips, of which three are confirmation rounds and two wait for a commit
timestamp that nothing else overlaps. [Reads without leases](reads-without-leases.md) had ruled leases out because they need a clock.
A design study found that they don't, if they are measured in timestamps, and model-checked that and an early commit timestamp.
[The manual](../docs/internals/commit.md) explains the protocol; this is why it has that shape.

## What each change gains by itself

`bin/simulate scale --nodes 80`, phase "peak", one run each, with the others switched off in a scratch copy. A hop takes 0.2 ms, a sync 0.5 ms.

| change | round trips of an update | p50, ms | frames a commit: with clients | between nodes |
|---|--:|--:|--:|--:|
| none | 10 | 7.28 | 25.5 | 34.1 |
| read leases | 9 | 6.90 | 25.5 | 28.8 |
| the commit timestamp beside the prewrites | 8 | 5.89 | 25.5 | 34.3 |
| the oracle's preview | 9 | 7.00 | 26.5 | 34.2 |
| secondary commits logged with the heartbeat | 10 | 7.45 | 25.5 | 30.0 |
| all four | 6 | 4.95 | 26.5 | 24.7 |
| and urgent entries to one follower, and lingering secondaries | 6 | | 22.7 | 14.6 |

The round trips of the single changes are counted, not measured. Lingering is the 3.8 frames with clients in the last row.

## Leases, and the wait after a failover

A successor may let nothing commit within its predecessor's lease. In the design study that added the span, 250 ms, to every failover.

| option | verdict |
|---|---|
| A short span | It must outlast two heartbeats: the timestamp behind a renewal is one beat old, and the next renewal is one beat away. |
| Log each lease's end, so that the successor knows it | Not built. A node that leads 270 buckets would log 2,700 entries a second, twice what its commits do. |
| Wait it out | p99 in the scale run's fault phase: 948 ms, against 787 without leases. |
| **Have the oracle step past the floor** | 827 ms. With a killed process, where the election takes a few ms, the longest update in `LongestWaitTest` takes 64 ms. |

A step has two costs. It ends everybody's leases until their next renewal. And it feeds itself: a successor that takes its floor after
another's step needs a step of its own, so a cluster that restarts could push timestamps hours ahead. So a step is asked for only when a
prewrite waits, all of a node's buckets share one question, and the oracle has a budget: 3 s, refilled at the eighth by which it runs
slow while it is ahead. With the budget spent, writers wait as in the study. No promise depends on any of that.

Splits and hand-overs surrender the lease through the log, and cost neither a wait nor a step.

## The oracle's round

| option | frames for a start, with five voters | verdict |
|---|--:|---|
| Confirm, then answer | 2, and 4 between nodes that batch | The old way. |
| The client probes the other voters itself (the study's proposal) | 6, none of which batch | Not built. It puts the restart rule's quorum test in every client, and triples the frames of those that batch worst. |
| **Answer twice: a preview at once, and the same again once confirmed** | 3, and the same 4 | The first read overlaps the round. The client knows nothing of Raft, and a relay only passes it on. |

The preview is safe because the timestamp is set aside before the read is sent: any commit timestamp below it was set aside earlier, so its
locks are in place or it is checked against the read's mark. Timestamps never repeat, so an equal final answer proves that the preview was it.

Probing would have been better in two places. `snapshot()` promises a timestamp when it returns, so it waits for the final answer, and a read
after it takes three round trips, not two. Through relays the commit timestamp takes three where the prewrites take two, so an update takes eight, not seven.

On separate machines the oracle's machine was the busiest, and by count one in five of its frames with clients is a preview. A node now gives 2,000 a second at
most. That limit is reasoned, not tuned.

Five round trips would need followers to acknowledge straight to the client. That is six more frames for a crawl, and was not built.

## Secondary commits

They took four frames from the client, each answered by a bare TCP acknowledgement, and four more between nodes.

| option | verdict |
|---|---|
| The primary's leader passes them on | Not built. Among 600 nodes it has no frame going to that node either, so the cost only moves to the servers. And they could be overtaken by the client's next prewrite. |
| Relays gather them | Not built. A relay would have 125 a second for each node: nothing to gather without a long delay. |
| **They wait up to a second for the client's next frame to that node** | Works at any size, and keeps the connection's order. |

What makes the wait harmless is that nobody waits for it: a leader asks the primary as soon as a secondary lock is in anybody's way.
Polling would have added up to 100 ms to every ordinary lock wait, so the primary holds the question until it decides. A blind writer asks once and
is refused only if the lock is undecided, which also ended an old oddity: a conflict with a transaction that had been acknowledged before this one began.
The leader, not the client, says which locks may linger, since it knows which are contended or observed.

The price: a key that is read within about a second of being written, by another client, costs one more round trip. And while a primary's
bucket is without a leader, more secondaries depend on it.

## Hot rows

The study says never to take a turn's spare timestamp early, because the old rule gave it to any waiter that came before the *lock*. Taking
none would have cost the next holder a round trip. The spare is now tied to the *grant*, which the commit names: it goes to waiters that came
before that. `HotRowsTest`, 64 clients on one row for 3 s: 899 commits before all of this, 1,039 after.

## Checks

Each rule has a planted bug (`lease-*`, `early-commit-*`, `read-mark*`, `preview-*`, `spare-*`), and a scripted test was seen to catch each.
Two of the study's rules have none, because there is no code to break: nothing tells of a surrender but the log, and voters report no leases.

## Wrong guesses

- **"The scripted test passes, so it tests the rule."** Two plants had lost their second hunk, and one test ran so soon after the election that the
  floor alone pushed the commit. Only running each plant against its test showed it.
- **"The lease is why a killed node costs 530 ms."** It was clients that had been idle when the connection was reset, and then waited 400 ms for silence.
- **"A secondary that lingers for 1 ms rides often."** It did for two busy clients. For 2,000 it never did.
