# Shared reads of a hot key

## The problem

A key that 30% of 150,000 transactions read needs 45,000 reads a second, and 300,000 at a million commits. Its leader gave 41,000 to 48,000, and a writer of the key then took 150 to 200 ms.
The lookup is the small part: each read of a separate client is a frame of its own, which one core must receive and answer. So the frames have to go to other nodes.

## Options

| option | verdict |
|---|---|
| A cheaper path at the leader, or answers from its socket threads and sibling loops | Not built. It ends at one machine's packets. |
| Followers answer | Not built. It ends at three times, and a follower must still have the leader set the read mark. |
| The leader promises no commit up to a future timestamp, and others keep the value until then | Not built. Reads would cost nothing, but every writer waits out the promise or steps the oracle, whose room for steps failovers need. A key that is written often gains nothing. The promise must also outlive failovers, splits, restores and recoveries. |
| A relay keeps its last answer for later reads below that snapshot | Not built. One client's timestamp from the future would make it wrong for the others, since a writer may commit below such a mark. |
| **Reads gather at any node, and share one question at their highest snapshot** | Built. It is as if the leader had served each at that moment, so there is nothing new to keep, log or hand over. |

The answer has the range of snapshots for which it holds: from the version's commit, or the safe point, on. If a lock is in the way of only the later reads, the leader answers at the lock's start,
so no read waits for a younger lock. Those above and below the range each share another question. On a standby the range is the one snapshot.

Relays are few on purpose. Among 600 nodes each would get one read in 3 ms, and share nothing. So the leader asks for one for each 4,000 reads a second, and a coordinator that is none passes its reads to one.
They gather by time and not until the last answer has come: 16 relays at a round trip of 0.3 ms would put 50,000 questions a second. The leader now gets 8,000 at most.
A key is not called hot if its node has under about 60 clients and fellow members, since one thread that reads it in a loop would only be slowed down.

## Evidence

[hot-reads.sh](hot-reads.sh) on a quiet machine of 32 cores: nine nodes and three timestamp relays with one core each, and 2,000 clients in a closed loop on the other 20.
One writer tries 20 commits a second. Every value is checked against its acknowledged and attempted writes. Three alternating runs each, of 6 s after 12:

| | reads a second | their p99 | commits a second | their median |
|---|--:|--:|--:|--:|
| 5 reads in a snapshot, before | 44,700 to 47,700 | 98 to 122 ms | 4 to 5 | 189 to 199 ms |
| after | 232,000 to 257,000 | 18 to 22 ms | 19 | 26 to 29 ms |
| A snapshot for each read, before | 41,300 to 42,700 | 92 to 121 ms | 6 | 144 to 163 ms |
| after | 123,000 to 135,000 | 16 to 20 ms | 19 | 29 to 32 ms |

None was wrong or failed. In the last row most of the time goes to getting the snapshot, from three relays that each answer 45,000 a second.

With TLS, 24 Python stores and the threshold at 100, 1,384 of 2,014 reads went through relays in 259 questions, and none was wrong. Python has not been timed.

`HotReadsTest` has the ranges, the mark, the safe point and the death of a relay and of the leader. A third of the simulator's seeds call a key hot at a few reads a second.

## Wrong guesses

- **That the first read should leave at once.** It did so from within the router's walk over its calls, which 15 of 400 seeds found. A relay gets thousands a second, so that gained nothing.
- **That those seeds tested the sharing.** With 1 ms of gathering, 12,739 reads made 12,566 questions. The time now follows from the setting, and is 40 ms there.

## Open

- The 3,000 simulated nodes have not been run again.
- Listings of a hot row are not shared, nor are gets of different columns.
- Reads share only if they see the same version. Many old snapshots of a key that is written often still cost the leader a question each.
