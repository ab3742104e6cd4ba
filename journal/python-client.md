# The Python client

**Problem.** Crawlers are often written in Python. The Java client's engine hashes, keeps an image and a table, and runs the commit's steps:
thousands of lines that a second language would have to repeat and keep right. Once [a node could coordinate](coordinator.md), a client needed only
frames, failover, reruns and the form of values.

## One logic for blocking calls and asyncio

| option | verdict |
|---|---|
| Generators that yield requests, with a socket driver and an asyncio driver | Rejected on paper. The drivers hold most of the hard parts (pings, failover, holding snapshots), so those would stand twice. And the blocking one needs a thread anyway, to hold a snapshot while its caller computes. |
| Generate the blocking source from the asynchronous one | Rejected on paper, for the same thread, and for a second build step. |
| All logic in asyncio. A blocking store has a loop on its own thread | Built. Threads share frames as tasks do. The function of a transaction runs on its caller's thread, and `put` never crosses. |

It costs two wake-ups a call. One update at a time took 10.9 ms blocking and 8.1 ms with asyncio, on an overloaded machine.

## The schema

Generated code in git would be a second copy. Code generated at build time refuses a protobuf library older than the build's compiler, which a crawler's other
dependencies may forbid. So the build compiles the protocol's files to descriptors, and the package loads them into a pool of its own. The price is that mypy
sees messages as `Any`. They don't appear in the public calls.

## Commits

- A coordinator that runs out of time rolls the commit back. So it gets nearly all the time there is, and after 1.5 s, plus 1 s for each MiB, a copy goes to the next node.
  To ask for the outcome at that point would be simpler, but that aborts, and a large commit on a slow cluster would never finish.
- The last fifth of the timeout is kept for the outcome. A `TOO_OLD` to a later copy also leads there, in case it speaks only of that copy.
- A node's silence is counted in the loop's ticks and not in seconds, since a Python program often blocks its own loop.

## What the tests have caught

Two bugs were planted to try the tests. With a commit that takes a new start, the history checker reported its limit of 100 violations. With snapshots never held,
the test of holding still passed: it waited for timestamp 1 to be too old, which says nothing of where the safe point is. Its first form had polled with real snapshots, which held
the safe point themselves. It now polls, with bare requests, a timestamp just before the held one, and catches that bug.

Generations are tested through a relay that rewrites frames. One run by hand through a real `recover` agreed: the open snapshot was too old, the commit in flight
was unknown and then settled, and the same store went on.

Twenty rounds of the mixed test, each with a killed node and a killed Python worker, took the file from 2 to 214 buckets. The checker found nothing in 61,569 commits and 190,546 reads.

## Speed

The comparison with psycopg is [below](#beside-postgresql-before-050). Its three rounds gave 2.2, 2.0 and 2.8 times a PostgreSQL transaction, and 0.65, 0.45 and 0.79 times a single `UPDATE`.
No quiet machine was to be had: that one's virtual CPUs waited 567 s for their host while they ran for 675 s. Single pairs on another overloaded machine were worse:

| lhstore's nodes | lhstore | PostgreSQL transaction | ratio | client CPU, µs |
|---|---|---|---|---|
| cold, on four shared cores, with PostgreSQL on any core | 1,245 | 2,167 | 0.57 | 200 and 459 |
| nearly cold, everything on four shared cores | 1,444 | 1,939 | 0.74 | 195 and 499 |
| warm, both systems' servers on three shared cores | 3,112 | 2,433 | 1.28 | 110 and 396 |

In all of them psycopg used most of a core, and lhstore's client under half of one: with 64 in flight, its rate is set by the cluster's latency. The client's profile is flat, with no function above 6% of its work, so it was
not tuned. It takes two requests an update, and all those of one turn of the loop share a frame and a system call.

## Beside PostgreSQL, before 0.5.0

One process with asyncio keeps 64 updates in flight. Each reads one of 100,000 counters, adds one, and writes it. Three nodes, or PostgreSQL 18 with two standbys
and psycopg 3's C extension, have 12 cores of the same machine, with fsync on. `python/bench/compare --seconds 8` runs them in turn, three times.

| | updates a second | client CPU for one |
|---|---|---|
| lhstore | 1,589 to 1,927 | 244 to 266 µs |
| PostgreSQL, a transaction that reads and then writes | 699 to 808 | 934 to 1,139 µs |
| PostgreSQL, one `UPDATE` that adds on the server | 2,454 to 3,641 | 225 to 296 µs |

In the worst round, lhstore did 2.0 times the first of those, and 0.45 times the second. The machine was a virtual one on a crowded host, so the rates are low, and the ratios
vary with what else runs: they have been lower where the servers had only a few cores. Start a process for each core that you want to use.

`python/bench/features.py` and `Features.java` time listings, recipes and observers in both languages.
