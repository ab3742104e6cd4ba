# The simulator

## The problem

The promises must hold under faults that meet splits, moves and clean-up at the wrong moment. Real processes reach a few
such moments a minute and can't repeat one. The node and the client's engine are state machines so that one thread can
run a whole cluster, thousands of times a minute, and repeat any run. The budget was 0.12 s of one core a seed.

## Decisions

**An event queue for the system, and a scheduler without time for Raft alone.** Plausible delays are needed to judge
progress, locks' expiry and forwards. They also make some orders rare, so Raft gets a second simulation that picks any
enabled step. That one found a deadlock after about 2,000 seeds, before the node existed.

**Frames and log batches stay objects.** The decoders have their own fuzz and property tests. The price is that a torn
write is a flag on the last batch, not bytes; the real log's tests cut real files. Encoding everything was not tried.

**Rows that undo.** Each unflushed write keeps what it replaced, and a crash undoes a random suffix. Histories are
immutable, so an old copy of a disk is a shallow copy. Collection is as eager as the contract allows: the real rows are
lazy, and would hide a read below the safe point.

**A few hundred transactions a seed, in bursts.** The first mix drew the bucket size on its own, and only 46 of 200 seeds
split at all. Deriving it from the expected data gave 1,659 of 2,000. A seed in fifty is eight times as long.

**A subset of the faults for each seed, and half of them from ambush.** A vote, a hand-over or the end of a snapshot takes
a millisecond, which a fault at a random time all but never hits.

**The end of a run asks for more than progress.** It waits for rest: nothing moving, no lock, no stray replica or row.
That found most of the bugs in [bugs.md](bugs.md), which were livelocks and leaks that a test of "one more transaction
commits" passes.

## A wrong guess: that the history checker would be enough

The first simulator passed 3,000 seeds, and looked finished. Planted bugs showed how little that meant:

| planted bug | seeds that failed, at first | after the change | the change |
|---|---|---|---|
| acknowledgement before fsync | 0 of 1,000 | 4 of 4 | Compare each acknowledgement with what logs have synced. |
| leader counts its unsynced entries | 0 of 1,000 | 4 of 6 | The same. |
| vote not logged | 0 of 1,000 | 4 of 4 | The same, for votes. |
| read with no confirmation round | 0 of 1,000 by a wrong answer | 3 of 321 | A fault that cuts a node off from nodes but not from clients, and stops its clock. |
| oracle with no confirmation round | 3 of 550 | 3 of 141 | The same fault. |
| no rollback marker | 2 of 1,000 | 3 of 555 | A fault that holds up a worker in the middle of its prewrites. |
| a child that is always proven | 0 of 1,000 | 0 of 1,500 | None found: a scripted test catches it. |
| commit of an earlier term's entry | 0 of 1,000 | 0 of 3,000, and of 5,000 for Raft alone | None found: a scripted test catches it. |

The restart rule is why the first three hid. It treats every restarted disk as one that may have forgotten, so a node
that really did forget its last millisecond harms nobody, until a second disk does too. The last two rows are the honest
limit of the seeds: a bug that needs four or five events in a row can pass thousands of them.

Plants also age. One that skipped the safe point's check after a read was caught at seed 12, and then survived everything
once reads were also checked on arrival. What was left of it, a safe point that overtakes a waiting read, had no test.

## Failures that were the simulator's own

Each was settled by what the store promises, not by a longer limit. The 60 s for each demand never changed.

- A group of five with a dead member and no spare node keeps that member, by design. The operator now removes the dead.
- An emptied node whose whole join list had been removed could not rejoin. The operator now keeps that list current.
- A disk was lost before a new cluster was first proven. Until then every disk is an empty one, so that is a second loss.
- The rows asserted that versions are written once and in order. The node never promised that; see [bugs.md](bugs.md).

## Not covered

- No seed has reached `splits_over_tombstone`. It needs a snapshot from before a split to reach a node after the child
  has come and gone there. Repeating old frames at random did not produce it; `SplitFaultsTest` scripts it.
- Two groups that each lose a different disk at once are within the guarantee, but runs lose one disk at a time.
- The blocking client, `Admin` and `verify` are outside the engine, so only tests on real processes run them.

## The last runs

On commit d1c0f9a, 100,000 seeds passed, in 322 s on 14 threads, and `bin/plants` caught all 21 planted bugs. The same
100,000 had passed on 298eb9a, a few commits before.

After the changes to failover, memory and storage, 100,000 seeds passed on 9c76785, where `bin/plants` again caught all 21, and
once more on 6e7f8c5. Five seeds had failed on the way there: see [bugs.md](bugs.md).

Before 0.5.0, with benching, relays, link agents, feeds and the standby merged, 17,000 different seeds ran, and none failed.

| commit | ordinary seeds | seeds with a standby |
|---|---|---|
| 68d71c84 | 8,000, from 0 | |
| ce3b15fa | 4,000, from 8000 | 1,500, from 1000000100000 |
| 2c359b8d | 2,000, from 12000 | 1,500, from 1000000200000 |

Of the first 8,000, 2,000 had link agents, 1,285 had several loops in a process, and 725 lost a majority. None of the 8,000 reached `refused_connections`,
`refused_disk_reserve`, `refused_start_delay` or `splits_over_tombstone`. This is far fewer than 100,000: a bug that shows in one seed of 20,000 would pass the 14,000 ordinary ones half the time.

## What a seed draws and checks, at 0.5.0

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
must get the right answer or none. The simulated operator then runs `recover`, after which the cluster must
come to rest and keep its promises for new writes. After a machine is destroyed, it runs `node remove`. Then, or beside an emptied
disk, it runs `node trust`, but only where the text of `status` advises it.

After either kind of recovery a new client scans everything. All that clients were told, scans and listings too, is then compared with the versions that are left
or were cleaned up: nothing may be invented, and nothing lost, torn or read differently but what the plan reported. In a lost bucket, a version that clean-up may have
taken is not missed. Sweeps are not judged across a recovery, and observers only after a disaster with no clean-up.

A run fails if:

- The history that clients saw breaks a promise, or the accounts don't add up.
- A vote, a prewrite or a commit is acknowledged before enough logs have synced it.
- In the three runs in ten that have observers: a change gets no run, a run has no change of its own, or the notifications listed for a snapshot lack one or have a later one.
- In the runs that have sweeps: one leaves out a key, writes one that it should not, commits after its end, or does not end.
- A snapshot is too old within the retention time, or while it is open and its client reaches the oracle. Runs with a restore or a recovery are left out, and so is a retention time below 1.5 s.
- In the half of the runs where a client follows the changes: its copy differs from a snapshot, or deletions that it holds are refused as too old. The same for the parts of a feed, or one of them moves back or skips ahead.
- Once everything is healed, it takes over 60 simulated seconds until every call has ended, every group has a leader and
  all its replicas proven where the table says, no lock is left though nobody reads it, replicas are equal row for row,
  and no disk holds anything else. Then a new client must read everything and write all over the file.
- Without faults: a request is refused for needing a third forward, a client times out though a node that it could know of is left, a group loses its leader, or a node is called slow.

A seed takes about a sixth of a second on one core. `large` runs 1,000 storage nodes and 200 clients while the file grows from
1,000 buckets to over 2,000. Give it a few minutes and an 8 GiB heap.
