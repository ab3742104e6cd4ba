# Testing: details

Passages that [the manual's page](../../docs/internals/testing.md) leaves out or says more briefly, as of `30fd3a53`.

## The simulator

The production node and client engine run on one thread, with a seeded clock, network, worker threads and disks. The log
and the rows in memory pass the same contract tests as the real ones. Sockets, TLS, RocksDB and the log's files are not
part of it; the tests of `server` and `storage`, and `lhstore chaos`, cover those.

| | drawn from |
|---|---|
| cluster | 1 to 15 nodes, 1 to 5 replicas, shared machines, processes of several loops, zones, dedicated control nodes, relays |
| settings | Buckets of a few rows, so that the file splits throughout, in one seed of 50 into hundreds; retention from 0; tiny checkpoints, batches, tails and limits; slow and fast disks and links |
| workload | Updates, hot keys, transfers, blind writes, deletions, listings, scans, old and long snapshots; stale clients, frozen images, hints off; direct and coordinated clients |
| operator | Adds, drains and removes nodes, also nodes that are only down for a while; advances the oracle; changes the number of replicas and settings |
| network faults | Loss, duplicates, delays of seconds, reordering; partitions one way or both; a node's input repeated seconds later |
| node faults | Pauses, crashes, kills, SIGTERM, false connection resets, power loss on all, destruction; a node away until it is benched, with more faults beside it; clocks that jump, drift or stop; a leader cut off from nodes but not from clients |
| limping nodes | A starved thread, a slow disk or late frames; crashes in a row; reports that call a sound node slow |
| slow clusters | Syncs of up to 2 s and round trips of up to 1 s, on some nodes or all, beside the other faults. Every group must commit before that ends. |
| disk faults | Unflushed rows lost; appends that fail whole, torn or after reaching the disk; full, hung, empty and old disks; damaged logs; rows that rot, each key on one disk at most |
| worker faults | Death at each stage of a commit or at any instant; pauses; prewrites held up |

Each run uses a random subset of the faults, and about one in eight has none. Half of the faults come from ambush, within
10 ms of a vote, hand-over, reconfiguration, bench, split, snapshot, commit or forward. One node at a time gets an old, empty or
damaged disk, until it is proven again; or several disks of one group are emptied at once. If that costs a majority, clients
must get the right answer or none. The simulated operator then runs [`recover`](../../docs/recovery.md), after which the cluster must
come to rest and keep its promises for new writes. After a machine is destroyed, it runs `node remove`. Then, or beside an emptied
disk, it runs `node trust`, but only where the text of `status` advises it.

In one run of ten, a group loses its majority under load instead. Its nodes are destroyed, emptied, or cut off and later let back, and
`recover` runs while the other faults go on. The command is killed at random, and more may be lost meanwhile. Observers and a restore may be at work,
and a bucket with no survivor is mostly refilled under load.

After either kind of recovery a new client scans everything. All that clients were told, scans and listings too, is then compared with the versions that are left
or were cleaned up: nothing may be invented, and nothing lost, torn or read differently but what the plan reported. In a lost bucket, a version that clean-up may have
taken is not missed. Sweeps are not judged across a recovery, and observers only after a disaster with no clean-up.

- The history that clients saw breaks a promise, or the accounts don't add up.
- A vote, a prewrite or a commit is acknowledged before enough logs have synced it.
- In the three runs in ten that have [observers](../../docs/observers.md): a change gets no run, a run has no change of its own, or the notifications listed for a snapshot lack one or have a later one.
- In the runs that have [sweeps](../../docs/sweeps.md): one leaves out a key, writes one that it should not, commits after its end, or does not end.
- A snapshot is too old within the retention time, or while it is open and its client reaches the oracle. Runs with a restore or a recovery are left out, and so is a retention time below 1.5 s.
- In the half of the runs where a client follows the [changes](../../docs/changes.md): its copy differs from a snapshot, or deletions that it holds are refused as too old. The same for the parts of a [feed](../../docs/feeds.md), or one of them moves back or skips ahead.
- Once everything is healed, it takes over 60 simulated seconds until every call has ended, every group has a leader and
  all its replicas proven where the table says, no lock is left though nobody reads it, replicas are equal row for row,
  and no disk holds anything else. Then a new client must read everything and write all over the file.
- Without faults: a request is refused for needing a third forward, a client times out though a node that it could know of is left, a group loses its leader, or a node is called slow.

`seeds` ends with a table of how often each fault, each of the nodes' counters and each client outcome occurred, and in
how many seeds. `SeedsTest` fails if one of them stays at 0, except `splits_over_tombstone`, which only a scripted test reaches.

A seed takes about a sixth of a second on one core. `large` runs 1,000 storage nodes and 200 clients while the file grows from
1,000 buckets to over 2,000. Give it a few minutes and an 8 GiB heap.

## The checker

The simulator and `lhstore chaos` check the [promises](../../docs/promises.md) from nothing but what clients sent and got back. Every value and every absence must fit the timestamps.
Serializable transactions must form no cycle, and nothing that one read may have changed before its commit.
The checker accepts a read that several writes with unknown outcomes could each explain. A breach of P5 or P7 shows as one of P1, P2, P3 or P6. `HistoryTest` gives it one bad history for each anomaly.

| promise | its own tests |
|---|---|
| P1 | `CrashTest`, `DiskFaultsTest`, `SegmentedLogTest`, `TransactionFaultsTest` |
| P2 | `ServingTest`, `StoreTest`, `SplitFaultsTest`, `TransactionFaultsTest`, `LeaseFaultsTest`, `EarlyTimestampFaultsTest` |
| P3 | `ServingTest`, `StoreTest`, `TransactionFaultsTest` |
| P4 | `LhTest`, `ServingTest`, `ControllerTest` |
| P5 | `LeaderFaultsTest`, `SplitFaultsTest` |
| P6 | `CrashTest`, `LeaderFaultsTest`, `OracleTest` |
| P7 | `RaftSimulationTest`, `DiskFaultsTest`, `LostMajorityFaultsTest`, `CrashTest` |
| Erasure | `ErasureTest` and `DeletedMeansGoneTest`, which search the files |

## The Python client

One test has Python and Java workers update the same keys through splits and kills, under the history checker. In another they share a queue and observers. For a longer run of both:

```sh
LHSTORE_MIXED_ROUNDS=20 bin/test-python -k 'history or each_page' -rP
```

## Raft alone

`RaftSimulationTest` runs one group under a scheduler with no notion of time, which picks any enabled step: deliver, drop,
sync, tick, propose, read, reconfigure, hand over, snapshot, crash, or return with an old disk. Some runs show a stale leader or candidate one old disk after another. Its invariants are named in
`Invariant.java`. It also shows that plain Raft, with every disk trusted, loses committed entries in the same runs.

```sh
mvn -Dquick -pl raft -am test -Dseeds=200000
```

## Planted bugs

Some need more steps in a row than seeds reach, and are caught only by scripted tests: `child-always-proven`,
`commits-older-terms`, `read-below-safe-point`, `run-beside-spill`, and several of those that break a lease or a read mark.
