# The promises of 0.5.0, checked on real processes

The tester is a model that wrote none of lhstore. Its recorder uses only the public Java and Python clients and the commands. Its checker shares no code with the product's, or with [the earlier one](independent-check.md).

**No run lost a commit or gave a wrong answer.** One found [a bucket that waits](bugs/old-disk-from-before-a-move.md) where it should serve. Each kind of fault came only a few times, so this says nothing of the rare cases that the simulator reaches.

## Method

Five nodes of two loops, a standby of three nodes and a link agent ran with TLS, each node in a network namespace of its own. Buckets of 192 KiB split throughout.
Over 50 stores worked directly, through coordinators and through the agent. Two in five had frozen images, and one in five a timeout of 1.5 s.

Each attempt wrote down its reads and writes before it committed. Every value was unique. Most transactions also wrote a *witness*, a key of their own, so that the closing scan tells what became of those whose clients were killed.
The checker rebuilds every key's history from that, and compares each answer with it.

| faults | |
|---|---|
| Processes | Kills of one, two or all nodes, clean stops, pauses, and restarts beside a benched node |
| Disks | An emptied one. An old copy, or eight flipped bits in logs, tables and value files, beside a bench. An old or empty disk that clients find cut off together with the node that had missed its commits. |
| Network | Nodes cut off from their peers but not from clients, single links, and links in one direction |
| Moves | A drain with a crash in it, and a repair after 2 s |
| Meanwhile, every few seconds | A kill or pause of a Java worker, the Python worker, the agent or a node of the standby, or a cut between the sites. Other workers stop at each stage of a commit. |

## Runs

| commit | cluster | faults of nodes | commits | result |
|---|---|--:|--:|---|
| 30fd3a53 | As above, twice | 25 | 29,669 | No answer was wrong. Both failed for mistakes of the recorder, and the first had no Python worker. |
| 30fd3a53 | Three nodes of two loops, with no TLS, standby or backup | 25 | 46,415 | Passed. |
| 1857e3c2 | As above | 17 | 15,226 | Passed. |
| 4a3c073f | As above | 16 | 14,542 | Passed. |
| **2264f4c9** | As above | 18 | 16,059 | Passed. |
| 2264f4c9 | Three nodes of three loops, with no TLS, standby or backup | 7 | 15,007 | **Failed:** a bucket waited. No answer was wrong. |

Two more runs ended as they began: one for a race in the script, and the other's output was not kept.

## Each promise

P1 to P5 are the brief's, and the rest the [manual's](../docs/promises.md). The counts are those of the run in bold.

| promise | check | count |
|---|---|---|
| P1: an acknowledged commit stays | It is in the closing scan, after all nodes were killed under load. `verify` passes. | 16,059 commits, 17,638 keys |
| Any error but "unknown" means no commit, and `outcome` is final | No such write is ever seen, and all answers about one transaction agree. | 2,136 failed attempts, 41 unknown, 167 outcomes |
| P2, P5, P7: a snapshot has exactly the earlier commits | Every value and absence, also at earlier timestamps and in snapshots that outlast the retention time | 143,803 in 28,438 snapshots |
| Listings keep their order and bounds, and the parts of a scan give each key once | Whole results, with the transaction's own writes | 5,128 listings, 33 scans |
| A dead worker leaves all or nothing | As for P2. The stage decides which. | 240 deaths at a stage, 11 killed processes |
| P3: one of two concurrent writers commits | Each write starts after the commit of the one before. | 54,221 pairs |
| Serializable | What was got or listed is unchanged at the commit, and the dependencies have no cycle. | 3,109 commits, 10,511 edges |
| P4: two forwards | The Java stores' own statistics | Of 301,378 requests, 35,614 took one and 1,934 two. 72 were refused a third. |
| P6, and new snapshots are current | No timestamp repeats. Each is above all starts and commits that were known when it was asked for. | 48,185 |
| Restarts need no operator, also beside a bench and with one old disk | A commit of 150 keys must follow within 75 s. No node stops or sets its disk aside. | It held here, and failed in the last run. |
| Observers | A run follows each key's last change, no key has more runs than changes, and runs don't overlap. | 1,582 changes, 1,557 runs |
| `DueQueue` | Each item is finished once, by its last claim. No claim is early or within another's lease. Scans show just the unfinished items. | 650 items, 761 claims |
| `Counter` | Each read is the sum of the earlier additions. | 172 |
| Changes and feeds | A batch has exactly the keys changed since its position, which never moves back or skips. | 53,739 changes in 63 batches |
| A limited certificate reaches only its rows | Ten kinds of forbidden call, also through agent and coordinators, are refused and change nothing. | 320 |
| A revoked one is refused | Old and new connections, through the later faults | 515 calls, none served |
| Every snapshot of a standby is whole | Against the source's history | 186,293 values in 5,396 snapshots |
| A promotion needs no source, and has exactly its snapshot | All keys, the pending notifications, and a new commit | 17,725 values |
| A restore point is one snapshot | The same for a restore, and all keys of two exports | 45,012 values |

## The checker can fail

Each passing record was corrupted in 25 ways, such as a lost commit, a stale snapshot, write skew, a notification handled twice and a torn standby. The checker named the right promise each time.
Six of those need TLS, a standby or a backup, which the runs on three nodes lacked.

With `trust-disk=1`, which turns the restart rule off, one old disk gave 140 lost commits and 1,827 wrong answers.

## Seen on the way

- **Restore points fall behind under constant faults.** With `--every 5s`, a fault about every 25 s and overloaded cores, one run got 7 points in eight minutes, and none for five. `status` showed their age. The cause was not traced.
  It did not come back in two runs of six minutes on a crowded machine, with four nodes, a light load, and a kill, pause or cut every 25 s. The longest gaps were 11 s on 0.5.0, and 20 s on later code.
  A run of eight minutes with those faults, a crawl, and other clusters on the same four cores got 20 points, and none in its last two minutes, when the cores were most crowded. It was not traced either.
  By reading, a point of changes is begun anew by each node that takes the job over. `restarts-starve-points.sh` shows no point beside restarts that come sooner than one takes, and is a known issue. That this caused those gaps is a guess.
- A Python `DueQueue` refuses another store's transaction with "the store is closed, was never awaited, or belongs to another event loop". Java's takes it.
- Our wrong guess: twelve timestamps seemed to go back. The recorder had taken a read of the transaction's own write for the moment of its snapshot, which comes later.

## Not checked

- Power losses, since a killed process keeps its unsynced writes. Full or stuck disks, and so this release's fixes for those. Wrong clocks, small heaps and overload.
- Recovery, upgrades, sweeps, expiry, erasure, holds, imports, combiners, `Index`, relays, S3, and five replicas.
- Whether each "too old" was justified. Any time or rate, and the brief's scale: all processes shared four busy cores. Nodes ran without the optimizing compiler.
