# Urgent entries go to one follower

## The problem

A commit took 62 frames, and at 250 transactions a second for each node hardly any two messages share one. Each entry went
to both followers and came back from both, though a majority needs one. The design study counted 13 frames to save, and
warned that the commit then waits for two particular disks.

## What was built

The heir gets the entry at once, and the other follower with the next heartbeat, or once 64 KiB have gathered. Making the
heir the one matters: it then has the longest log, so the replica that campaigns first can win.

If the commit is late, the others are sent the entry too. The design study proposed 2 ms, but the round trip between our
test machines is 4 to 10 ms, so a fixed time would fall back on every entry. `Fallbacks` needs no clock. One alarm checks the
entries of the period before last, and the period moves between 0.5 and 10 ms until one entry in 50 is late. A follower that
was late is not relied on until it acknowledges something, so a stalled disk delays only the first entries that meet it.
Marking it for a fixed 50 ms was dropped on paper: a busy node would have had all its peers marked most of the time.

The period has since been fixed at 10 ms: [its adapting gained little](regulators.md).

## Figures

`bin/simulate scale --nodes 80`, the same code with and without it:

| | frames between nodes a commit | p99, ms |
|---|--:|--:|
| to all followers | 25.5 | 6.6 |
| to one | 14.9 | 7.0 |

At 600 nodes a commit takes 14.9 frames between nodes and 24.2 with clients.

On 24 separate machines of 2 cores, with 2,000 clients, 768 buckets and 2,400 crawls a second. Three alternating runs of
25 s, the worst generator of each. Only the JVM's first compiler was on. With both, at twice the rate, either design was overloaded.

| | frames sent by nodes, a commit | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| to all | 36.8, 36.5, 38.0 | 101, 102, 153 | 208, 229, 436 | 311, 350, 958 |
| to one | 30.4, 30.3, 30.6 | 91, 78, 79 | 233, 220, 204 | 379, 346, 291 |

The tail does not object, and the median gains, so it stays. To undo it, make `Leader.chooseRecipients` call `sendToAll`.

It gained less than we expected. CPU for a commit (5.0 to 5.2 ms) and syncs (4.9 to 5.7) did not change. These machines' round
trips under load are near the longest period, so many entries probably fell back; we did not count them. On six machines,
where all pairs exchange frames all the time, three runs showed no difference beyond their noise.

## What failed

- **A held follower counted as lagging.** Its batch would have been paced like a catch-up, and it would not have been
  healthy at the moment of a heartbeat. Lagging now means lacking what was due at the last chance to send.
- **Held entries were spilled to disk** when the simulator drew a tiny `tail-bytes`. The heartbeat then overtook them with a
  newer commit index, so the node said that it was behind, for ever, and was never handed its buckets.
- **Slow disks went unnoticed.** A probe waited only for a sync that was under way, and a follower's log was now often
  idle. A disk with syncs of 90 ms seemed 23 ms late. A probe now causes a sync, which is up to 50 more a second.

## Placement

Fewer peers should let more messages share a frame. With the ring's reach cut from 14 seats to 6, which is 12 peers and not 28,
frames between nodes fell from 14.9 to 14.1 a commit. That is 2% of all frames, for less than half as many nodes to share a
repair or a dead node's load. Not kept.

Letting the held follower's acknowledgement and sync wait for other traffic was not built. It could save one frame and one
sync for each peer and heartbeat.
