# Groups that rest

## The problem

Every group sent a heartbeat to each follower five or ten times a second, and every replica was visited as often. By
arithmetic that is 300,000 messages a second for a node with 22,000 buckets, and half of all Raft messages for one with 800.

## Options

| option | verdict |
|---|---|
| A group tells its followers that it goes to sleep, and wakes them | A lost message leaves followers asleep under a leader that has stepped down. Needs state for each group on both sides. Not built. |
| One beat for each pair of nodes, with a digest of the groups that it covers | Digests differ whenever a change is in flight. Not built. |
| One beat for each pair, which counts as word from any group's leader for up to 2 s after its last real one | Built. Nothing is negotiated, and whatever goes wrong is over in 2 s. |

A leader that steps down gives itself away by its own pre-vote, a restart by a new boot id in the beat, and a hung log by
sending none. So elections start as soon as they did. A replica that holds locks or entries never rests, which lets the
memory limits skip all that do. A hundred idle buckets on three nodes now send under 5,000 messages in ten
seconds, where by arithmetic they sent 20,000.

## What failed

- **Order mattered.** Replicas had been visited oldest first. In any other order, a node with an old disk was offered only
  children's snapshots, which it must refuse until it has the parent, and those took all the places. A seed found it.
- **Rest was not enough.** Six machines of 4 cores with 22,000 buckets each collapsed at 2,000 crawls a second, with a p99
  over 20 s and thousands of elections. We did not profile it. By arithmetic, each read kept its bucket's lease for 2 s, at
  a round a heartbeat: 120,000 rounds a second. So we limited a node to 500 leases, and to visiting 2,000 replicas in a beat,
  besides those with calls.

With both changes, at 1,000 a second, one run had no failure and a median near 150 ms. But restarting one node still gave
medians of 1.1 s and 1.5 s in its worst seconds, and a longest transaction of 5 s. The rate was halved too, so that run does
not show what the changes gained. A node's report and its sizes still walk all its replicas.
