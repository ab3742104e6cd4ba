# The first five independent checks

The first was of 0.1.0. [The second](#the-second-check) was of the changes since, and of the upgrade.
[The third](#the-third-check) was of the changes to the cache, the catch-up and the limits on memory, and was
[repeated](#the-repeat-on-81f625f) after its fixes, and again on [285a2e7](#the-repeat-on-285a2e7) and [308c7c8](#the-repeat-on-308c7c8).
[The fourth](#the-fourth-check) was of 0.2.0. [The fifth](#the-fifth-check) was of an early 0.3.0, and [the latest](independent-check.md) has a page of its own.

A model that wrote none of the system checked it from outside, through the public client and commands, and by reading
`raft`, `core`, `storage` and the client against the design's rules. Except where it says otherwise, runs were on one
32-core machine with a load average of up to 90, so they say nothing about speed. The code changed throughout; runs are listed in order.

## Result

No run gave a wrong answer or lost a commit. The check found seven faults, two by reading and five on real processes,
of which three could lose data or serve stale data and one could end the cluster. All are fixed: see [bugs.md](bugs.md).

The check itself never had an unbroken hour of `chaos`: each attempt ended early, as listed below. The runs from seed 201 on
were made later. The install steps were followed without systemd.

## Runs of `chaos`

| seed | length | commits | reads checked | ended by |
|---|---|---|---|---|
| 2, 3, 5 | 7 min in all | 54,954 | 369,009 | passed |
| 101 | 9 min | 77,843 | 595,940 | stopped, for a new layout of the rows |
| 102 | 10 min | 79,905 | 604,256 | a port that a paused node of the run before still held: a fault of `chaos` |
| 103 | 7 min | 43,640 | 299,811 | **a node emptied its own disk**, and emptied nodes could not rejoin |
| 104 | 7 min | 62,460 | 498,383 | **admin commands outlived their addresses** |
| 106 | 6 min | 51,221 | 355,923 | **`node remove` hung** |
| 9, with `--replicas 5` and 8 of the faults | 9 min | 56,770 | 446,649 | passed |
| 105, the same build as 106 | 32 min | 265,131 | 2,794,199 | `node remove` hung in the same way |
| 107 | 15 min | 106,207 | 854,914 | passed |
| 108 | 40 min | 354,392 | 4,204,863 | passed, with 89 kills of one node and 20 of all, 38 lost disks, 38 nodes replaced and 559 buckets |
| 109, the last build | 13 min | 132,282 | 1,026,727 | passed |
| 201, version 0.1.0 | 60 min | 473,738 | 5,729,305 | passed, with 124 kills of one node and 27 of all, 54 lost disks, 55 nodes replaced or drained and 788 buckets |
| 202, after the changes to failover | 20 min | 128,949 | 1,282,761 | passed; the closing checks took 16 s |

All admin commands of a run go through one long-lived `Store`. With the restart rule off, the same command reports lost commits. [history-checker.md](history-checker.md) says what it
took to get there.

## On separate machines

Five 2-core virtual machines and one for the load, with TLS, installed from the release archive by docs/operations.md and
docs/security.md, which needed no correction. Buckets of 32 KiB, 10 s of retention, and a checkpoint every 8 MiB. One
`chaos --load-only` of 330 s ran through all the faults: 70,912 commits, 2,930 unknown outcomes and 533,551 reads
checked, with no violation and a clean `verify`.

| fault | outcome |
|---|---|
| Power loss that drops unsynced writes: twice on one machine, three times on all | Back by itself each time, with no disk set aside. These machines keep direct writes, so the log's own sync is tested only by the local cuts below. |
| Two partitions of two against three, and one that was one-way | No wrong answer. |
| Clocks set from 150 minutes behind to 250 ahead, from the second minute on | No wrong answer. |
| A disk replaced by an empty one | Healthy again within 10 s. |
| A machine destroyed | Its buckets were rebuilt unaided within 45 s; healthy after `node remove`. |
| The other four restarted 14 s apart, under `bench bank` at 100 a second | 7,158 checks, none wrong, exit 0; slowest transaction 1.1 s. |
| A backup restored into a new cluster | The same 6,069 keys. |

## Other runs

[powercut.c](powercut.c), preloaded into the nodes, undoes at each start the writes that no sync covered: all of them, or
a random half of their blocks, direct writes included. It treats names as durable at once. When it is told to ignore
the log's syncs, the cluster does not come back, so it has teeth.

| what | result |
|---|---|
| 180 s of `chaos` with 30 power cuts of one node and 11 of all | passed; no operator, no disk set aside |
| 150 s with power cuts, pauses and partitions, and each clock up to 8 hours off and jumping every 16 s | passed |
| The same for 600 s on the last build: 43 cuts of one node and 16 of all | passed; 588,522 reads checked |
| `bench crawl` and `chaos --load-only` together, 350,000 keys, 512 MiB nodes, 6 power cuts of one and 3 of all | 882,727 and 156,900 checks, none wrong; `verify` clean |
| No faults, frozen images, 52 splits, two nodes added and one drained | 27,299 single and 151 double forwards; none refused |
| Five TLS nodes from the release archive, by docs/operations.md; restarted one by one under `bench bank` | 14,850 checks, none wrong, exit 0; slowest transaction 3.9 s |
| Their backup, restored into three new nodes | the same 1,000 keys |
| A down and B restarted; A down and B emptied | `status` and the client's error name the wait. `trust` ends the first and is refused in the second. With A back, all keys are there. |
| Exit codes, `status --json`, oversized and non-ASCII keys, a future timestamp, the README's program on Java 17 | as documented |

## The design's rules

| rule | where it is kept | how it was checked here |
|---|---|---|
| Votes and acknowledgements wait for the sync; rows never lead the log | `Raft.sendAfterSync`, `SharedRows` | read; power cuts |
| One quorum test for elections, commits and rounds; proof only by a committed marker | `Quorum`, `Leader`, `Raft.nextCommitted` | read; old and empty disks |
| A read waits for a round that began after it arrived, then for older locks | `Tenure.confirm`, `Gets`, `Scans` | read; leaders cut off from nodes but not from clients |
| No answer from pending state; a rollback leaves a marker | `Primaries.tell`, `Cells.rollBack` | read; dead workers and handles |
| The oracle serves only above its inherited ceiling; clients never use an earlier timestamp | `OracleService`, the client's `Oracle` and `Turns.offerSpare` | read; every timestamp of every run |
| A split never resets a child's term or vote; overlapping snapshots are refused | `Replica.fork`, `SnapshotReceiver` | read only; the simulator has the scripted cases |
| No third forward | `Router.forward` | read; the proxies check the count in every reply, which is the nodes' own |
| Versions go only when the whole hash space is clean | `SafePoint`, `Bucket.clean` | read; reads around the safe point |

## Where the product falls short of the design

- An idle bucket costs a heartbeat, not nothing ([replication-unit.md](replication-unit.md)).
- A clock that jumps ahead costs more than time if the oracle then fails over: the next leader doesn't know of the jump, so
  history becomes too old early. By reading; no answer is wrong. Since fixed.
- In three runs (seeds 9, 108 and 109) the closing checks took two minutes, which is one timeout, and then passed. The likely
  cause, by reading and not confirmed: `verify` keeps asking a replica that has just moved away until its timeout. Since confirmed and fixed.
- A group that has lost two of three disks has no way back but a backup, even though the third holds nearly everything.
- Several speed targets are missed; docs/growth.md marks them. Speed, the design's scale, full and hung disks, and failed
  syncs were not checked here.

# The second check

Another model that wrote none of the system checked commit 6e7f8c5 through the public client and commands, with tools
that share no code with `bench`. No run gave a wrong answer or lost a commit: 434,132 commits,
10,134,336 reads and 1,517,183 timestamps. The machine was shared, at a load of 25 to 90, so the times say little about speed.

## Method

| file in [independent-check/](independent-check/) | does |
|---|---|
| `Recorder.java` | Writes down every timestamp, write, outcome, get, listing and scan. Values are random, from empty to 8 MiB, and cluster around the sizes at which storage changes its ways. |
| `check.py` | Builds each key's history from the commit timestamps, and demands the one right answer of every read. |
| `faults.py` | Five nodes of 512 MiB, with buckets of 4 MiB, 10 s of retention and default settings. A run ends with a scan and a backup, both checked as reads, a clean `verify`, no locks, and no disk set aside. |

```sh
# As root, with JAVA_HOME at a JDK 25. NEW and OLD are unpacked release archives that all users may read.
unshare --net journal/independent-check/faults.py /tmp/run upgrade 240 13 NEW OLD
journal/independent-check/check.py /tmp/run 10 --doctor
```

`--doctor` falsifies a real record in 20 ways, and each was caught. That proved the checker and not the load: a build with
`read-without-confirmation.patch` **passed** 150 s of `faults`. A leader that is cut off steps down about when its successor is
elected, and busy clients learn of that at once. So `deposed` gives one node slow timers, and adds clients that sleep between
reads. It found 154 stale reads in that build within 70 s, and none in the real one.

## Findings

| finding | outcome |
|---|---|
| History was not kept "to within 3 s". Each oracle failover jumps up to 3 s ahead, and the jumps added up. With the oracle's leader paused for 1.1 s about 26 times in 36 s, a timestamp was too old at 47 s of a 60 s retention. | Fixed in 6e7f8c5. The same test then gave 104 s. |
| A rehearsal of `large` on 577c327, on overloaded cores, **failed**: two minutes after a disk was emptied, with the load still on, followers on two other nodes were still catching up. No answer was wrong. | Not fixed: see [large-values.md](large-values.md). The same scenario and seed passed on two later commits with six cores to itself, which does not show the fault gone. |
| The changelog said that on a hot row no transaction "waits for seconds". In `calm` they took 5 s at the median and 28 s at most: 256 threads shared 30 commits a second, and no restraint can change that quotient. | The sentences are corrected. |
| `node undrain` gets "there is no node 0" from 0.1.0 nodes, and changes nothing. | Documented. |

## Runs

All of these passed.

| scenario | faults | commits | reads checked |
|---|---|---|---|
| `faults`, 480 s, seed 11 | 46 faults of 13 kinds: kills of one, two and all, pauses, cut links (one-way too), empty and old disks, drain and undrain, killed workers | 93,676 | 1,986,687 |
| `power`, 300 s, seed 12 | 16 power cuts by [powercut.c](powercut.c), 4 of them on all nodes; pauses, cut links, clocks jumping by hours | 18,087 | 625,183 |
| `clocks`, 200 s, seed 16 | The same clocks, and 7 power cuts of the oracle's leader | 10,985 | 521,257 |
| `deposed`, 180 s, seed 6 | 14 leaders that clients reach and nodes do not, 10 of them with slow timers | 61,469 | 900,356 |
| `large`, 90 s, seed 3 | 12 writers of 8 MiB values and 56 MiB transactions; 2 empty disks, a kill, a pause, a cut | 7,333 | 204,426 |
| `calm`, 60 s, seed 15 | No faults; 256 threads on two rows | 8,406 | 241,003 |
| `upgrade`, 240 s, seed 13 | From 0.1.0 node by node, with 29 faults on the way; clients of both builds | 61,731 | 1,440,952 |
| `reopen`, 75 s, seed 14 | From 0.1.0 on all nodes at once, after `kill -9`; cut links and a pause | 3,929 | 172,153 |
| Six virtual machines, 11 min | See below | 168,516 | 4,042,319 |

In the local runs the value cleaner moved 6 GB and made 480 sweeps, and nodes installed 1,608 snapshots. Earlier, `faults`,
`power`, `deposed` and `large` passed on 9c76785, `clocks` on aac34ff, and `faults` and `upgrade` on 577c327. Two more
runs were stopped when the fix landed.

The machines were five with 2 cores for the nodes (three of 512 MiB, two of 2 GiB) and one for clients of both builds, without
TLS, at least 2 ms apart. The nodes began as 0.1.0 and were upgraded one by one, each by a power loss. Then came one more power loss on
one node and four on all, five partitions among nodes (two one-way) and one from the clients, three pauses, 40 s of lost, late and
repeated packets, clocks stepped twice to as much as 7 hours off, and a destroyed machine. Its buckets were rebuilt unaided. Two groups
stayed under-replicated until `node remove`, presumably the oracle and control groups, which had no fifth node to go to.

## The promises

| promise | verdict | evidence |
|---|---|---|
| P1: acknowledged commits survive; any error but *unknown* means no commit; `outcome` is final | held | Every later read, and the closing scan and backup. |
| P2: gets, listings and scans see exactly the commits below the snapshot, whole, in order and once, also of dead writers | held | No read was left undecided. 1,445 were of 1 MiB or more. |
| A new snapshot holds all acknowledged commits; `snapshotAt(c + 1)` sees commit `c`; a transaction's gets see its writes | held | The order of timestamps in real time, across processes. |
| P3: one of two concurrent writers at most | held | No two commits of a key overlap. |
| P4: two forwards at most, and no refusal without faults | held | A third of the small calls used a frozen image. The count is the nodes' own. |
| P5: no wrong answer without a quorum; only documented errors | held | `deposed`, partitions, power losses. |
| P6: timestamps never repeat or go back, whatever the clocks | held | Every timestamp. |
| P7: an empty or old disk catches up first | held | 9 empty and 4 old disks, seen only through P1 to P3. |
| History lasts for the retention time | **broken, then fixed** | See above. The loaded runs test it weakly: their own old snapshots hold the safe point back, and only one read was too old. |
| An open snapshot outlasts the retention time | held | Snapshots of 30 s and more. |
| A cluster heals by itself after power loss, a new disk or a dead node; `undrain` cancels a drain | held, **but not under a standing overload of the largest values** | See above. |
| Large values don't end a 512 MiB node | held | None ended. Resident memory reached 792 MiB, as docs/monitoring.md warns, and 463 MiB in the other scenarios. |
| A hot row's restraint keeps waits short | **overstated** | See above. No update was lost. |
| Data, backups, clients and commands of 0.1.0 keep working, and the builds mix | held | `upgrade`, `reopen`, the machines; an old backup restored. |
| The limits of names, values and transactions; `Counter`; a function that throws; a future timestamp; exit codes 0 to 3 | held | One trial each on 9c76785, the calls with both clients on Java 17. |

Not checked: speed and the design's scale, TLS and roles, five replicas, `node trust`, full or damaged disks, failed syncs,
import and export, the console, and the six-hour limit of a snapshot.

# The third check

A third model that wrote none of the system checked commit cb22236, read its changes since d26ba04, and then tried the fixes in 0e34f30.
No run gave a wrong answer or lost a commit: 1,163,148 commits and 27,335,437 reads on the first, and 480,156 and 12,764,988 on the second.
It found six faults: two ended small nodes, two stopped buckets, and two wasted space. Local runs shared 14 cores, at a load of up to 27,
so the times say little about speed.

## Method

The tools are the second check's, with these additions.

| addition | why |
|---|---|
| The jobs `same` and `peek` | They overwrite values of one length, which the cache does in place. A build whose overwrite kept the old value gave 26,825 wrong reads in 20 s. `--doctor` caught its 20 forgeries again. |
| The scenarios `lag` and `lag-large` | A node is cut off for 4 to 12 s, and another is killed up to 2 s after its return. A transaction of 200 keys must then commit within 25 s. |
| `MEMORY` | Nodes of 1 GiB or more have another collector and a longer tail. |
| `probes.py` and `Probe.java` | They measure time and space on three nodes, and judge nothing. |

```sh
# As root, with JAVA_HOME at a JDK 25. A run takes up to 8 GB of disk, and the probe `stopped` about 15.
cd journal/independent-check
MEMORY=2GiB,512MiB unshare --net ./faults.py /tmp/a upgrade 200 33 NEW OLD
unshare --net ./faults.py /tmp/b lag-large 100 37 NEW
unshare --net ./probes.py /tmp/c NEW 8GiB rejoin 20 4
timeout 200 unshare --net ./probes.py /tmp/d NEW 512MiB limits 6 8000 8192 16    # it restarts nodes for ever
```

## Findings

| on cb22236 | on d26ba04 | on 0e34f30 |
|---|---|---|
| **One transaction of 8,000 keys of 8 KiB put 512 MiB nodes into a loop of crashes**, in 3 clusters of 3. One had 95 ends in two minutes; its folders did not start with 1 GiB, and did with 2. `limits 1 8000 8192 16` | In 1 of 3. | 5 of 5 committed, and no node ended. See below. |
| **One of 100,000 keys and 64 MiB ended such nodes**, in 6 clusters of 6, and up to 9 times in a row as they restarted. Half the size passed, and so did 1 GiB. `limits 6 100000 70 600` | In 2 of 2. | 8 of 8 committed, and no node ended. |
| **The pace kept a restarted node unproven**, for 10.6 s after an absence of 20 s. When another died 4 s into that, all 16 buckets stopped: no commit in 40 s, in two runs. `rejoin 20 4` | Proven in 1.2 to 3.3 s; 370 and 383 commits. | 362 commits, twice. |
| **A node that was only cut off counted as restarted**, by reading for the buckets that split meanwhile. One death then stopped such a bucket, and `status` named a restart that never was. `lag-large` failed in its first round. | Failed in its second round. | The same seed passed, with five rounds. |
| A full tail of 1 GiB took 2.5 GB of heap with values of one byte, and 2.1 GB with values just over 1 MiB. No node ended, but a 4 GiB one reached 1,684 of its 1,742 MiB of heap. `tail` | Not run. | Not run. The first is now counted, and the second documented. |
| After 1,500 MiB were deleted down to 10, the value files stayed at 361 MiB. `shrink 1500` | 360 MiB. | 61 MiB. |

[bugs.md](bugs.md) and [restarts.md](restarts.md) have the causes. Left on 0e34f30, with three 512 MiB nodes on six cores:

- The transaction of 8 KiB keys took from 1 to 24 s. During the two slowest, small writers made 2 commits a second, against over 100 beside the
  transactions of 100,000 keys.
- From a 0.1.0 client it never committed, in two clusters. It ended as "overloaded" after 42 and 45 s, with a timeout of 30 s for each call, and
  not with the conflicts that docs/settings.md names. In each cluster four small transactions failed too. No node ended.

## Runs

All of these passed. Nodes had from 512 MiB to 2 GiB.

| commit | scenario | faults | commits | reads checked |
|---|---|---|---|---|
| cb22236 | `faults`, 300 s, seed 31 | 36 | 179,493 | 4,306,479 |
| | `lag`, 150 s, seed 32; a commit within 1.7 s of each death | 8 | 107,227 | 1,687,714 |
| | `upgrade` from d26ba04, 200 s, seed 33 | 31 | 168,814 | 4,085,092 |
| | `upgrade` from 0.1.0, 200 s, seed 34 | 29 | 207,751 | 4,172,211 |
| | `power`, 200 s, seed 35 | 31 | 74,642 | 2,178,494 |
| | `deposed`, 90 s, seed 38 | 9 | 80,643 | 1,254,788 |
| | `large`, 80 s, seed 39 | 9 | 23,554 | 652,196 |
| | `reopen` from 0.1.0, 50 s, seed 40 | 8 | 43,235 | 992,466 |
| | Six virtual machines, 11 min | See below | 271,745 | 7,871,905 |
| 0e34f30 | `lag-large`, 100 s, seed 37 | 5 | 33,817 | 978,152 |
| | `faults`, 170 s, seed 41 | 21 | 90,228 | 2,278,318 |
| | `upgrade` from d26ba04, 150 s, seed 42 | 22 | 155,658 | 4,634,201 |
| | `upgrade` from 0.1.0, 150 s, seed 43 | 22 | 174,273 | 3,949,787 |
| | `power`, 100 s, seed 44 | 16 | 26,180 | 924,530 |

The failed `lag-large` adds 6,044 commits and 134,092 reads, none wrong. The runs of 0e34f30 used the jars of a development build, each on
an 8-core virtual machine of its own.

The six machines were five with 2 cores for the nodes (three of 4 GiB, two of 512 MiB) and one for clients of all three builds, without TLS.
Three nodes began as d26ba04 and two as 0.1.0, and were upgraded one by one in the first four minutes. In all there were five power losses on one
node and four on all, five partitions among nodes (one one-way) and one from the clients, four pauses, 30 s of lost, late and repeated packets,
20 s of a slow disk, and clocks stepped twice, to as much as 6 hours off. Last, a machine was destroyed. Its buckets were rebuilt unaided within 45 s, and
the cluster was healthy after `node remove`. No node ended by itself or set its disk aside, and `verify` was clean.

## The promises

| promise | verdict | evidence |
|---|---|---|
| P1, P2, P3 | held | Every read, scan and local backup. Two reads were left undecided, by writes whose outcome was never learnt. |
| P4: two forwards at most | held | The count is the nodes' own. No run was free of faults, so "no refusal without faults" was not tested. |
| P5: no wrong answer without a quorum; only documented errors | held | `deposed`, partitions, and the stopped buckets above. |
| P6 | held | Every timestamp. |
| P7 | held | 15 empty and 15 old disks, seen only through P1 to P3. |
| A bucket serves with one of three replicas down | **broken twice, then fixed** | The third and fourth findings. |
| A transaction may have 100,000 keys and 64 MiB, and its locks 72 MiB | **broken on 512 MiB nodes, then fixed** | The first two findings, and what is left. With `lock-bytes=8MiB`, 56 MiB committed 3 times of 3. |
| A replica catches up in about as long as it was away, and at once if commits wait for it | held, **but the second half not after a restart; fixed** | `rejoin` and `lag`. |
| Large values take 3 to 4 times their size, and spare files a quarter more | **broken, then much closer** | 36 times, then 6 times, for 10 MiB. |
| History lasts for the retention time, and an open snapshot longer | held | Weakly tested: two reads were too old, at over 30 s of a 10 s retention. |
| The builds mix, and old data and clients keep working | held | `upgrade`, `reopen` and the machines. See above for long keys. |
| A cluster heals by itself after power loss, a new disk or a dead node | held | Every run that passed. |
| Background threads run 5 nice levels lower, and the loop and the log get short slices, with no privilege | held | One look at a node's threads, on Linux 7.3. |
| Clients that don't take their answers don't block others | held | `stopped 8`: beside eight paused workers, 24 MiB committed in 0.4 s. |

## The two changed tests

Both are as strict as before against the faults that they are for. Both pass on cb22236.

| test | code removed | on cb22236 | the old test on d26ba04 |
|---|---|---|---|
| `ReturnFaultsTest.allTheGroupsThatLagOnANodeShareOneWindow` | The shared window in `Leader.sendEntries` | Fails: 356,464 bytes, over a limit of 114,688. The pace does not hide it. | Fails: 356,500. |
| `RegressionTest.aReplicaThatInstallsASnapshotForwardsStraightToItsLeader` | The branch for an installing replica in `Directory.leaderOf` | Fails: 2 forwards, not 1. | The same. |

Not checked: speed, the tail of latency and the design's scale; whether heirs share a dead node's buckets evenly; TLS and roles, five replicas,
`node trust`, full or damaged disks, failed syncs, running out of file descriptors, restores, import and export, and the console. The cache's
lock-free read was checked by reading and under load, on x86-64 only, and nothing shows that the load would catch a torn one. Only the repeats below
recorded transactions large enough to get the new short primary, and only the second of them ran the fixes across several machines.

## The repeat on 81f625f

A fourth model that wrote none of the system read the changes since cb22236, and ran the release archive of 81f625f. No run gave a wrong answer
or lost a commit: 262,525 commits and 7,293,496 reads. **One new scenario failed, and showed that long keys take a node far beyond its memory.**
Up to five runs shared 16 cores, at a load of up to 87, so the times say little about speed.

| scenario | `MEMORY` | faults | commits | reads checked | verdict |
|---|---|---|---|---|---|
| `faults`, 300 s, seed 31 | 2GiB,512MiB | 22 | 34,361 | 1,547,199 | passed |
| `lag`, 150 s, seed 32 | 2GiB | 8 | 103,577 | 1,710,083 | passed; a commit within 1.2 s of each death |
| `upgrade` from d26ba04, 200 s, seed 33 | 2GiB,512MiB | 20 | 66,940 | 2,411,832 | passed |
| `power`, 200 s, seed 35 | 512MiB,1GiB | 23 | 6,556 | 317,007 | passed |
| `lag-large`, 100 s, seed 37 | 512MiB | 5 | 26,983 | 879,054 | passed; a commit within 1.5 s of each death |
| `lhstore chaos --seconds 300`, seed 1799215840298 | | 63 | 21,011 | 166,865 | passed |
| `long`, 240 s, seed 51 | 512MiB,1GiB | 5 | 3,016 | 150,315 | **failed**; it [passed on 285a2e7](#the-repeat-on-285a2e7) |
| `long-alone`, 90 s, seed 52 | 512MiB | 13 | 81 | 111,141 | passed |

`long` adds transactions of 600 rows of 8 KiB to the usual load. `long-alone` has only those, with killed workers and backups as its only events.
It was written for what the failed run never reached, and does not replace it.

**The failure.** Two minutes after a restart, with the load on, two nodes were still catching up. Of 21 scans 18 timed out, the last of them after
the load had ended, and so did the closing backup. `lhstore_rows_cache_bytes` was 1.2 to 2.4 GB on four nodes of 512 MiB or 1 GiB, and a 1 GiB node
reached 3,423 MiB resident. In the tables' properties, an index partition holds about one 8 KiB key, so the top-level index can be as large as all the keys:
804 MB in a file of 24 MB. The rows are mostly padding, so they compress unusually well. How much of the stall was due to the busy cores is not known.
The memory is neither due to them nor new: in `long-alone` the 512 MiB nodes reached 1,087 to 1,352 MiB, and 1,379 to 1,504 MiB on d26ba04.

**The fix.** 285a2e7 sizes the tables' blocks by the keys. With it the same `long-alone` passed, with 105 commits and 113,104 reads, and the nodes reached
344 to 430 MiB. The next section has the other runs on that commit.

| also checked | result |
|---|---|
| The short primary | 270 such transactions committed and 300 aborted. `outcome` settled 94, of which 7 had ended as unknown, and every read agreed. Nine were left open by killed workers, and nobody saw their writes. |
| That those had the short primary | All 94 handles were short. With d26ba04's client, `check.py` flags all 26. |
| The reserved row | In none of 7 scans and 6 backups. `--doctor` forges one as its 21st case, and caught all 21. |
| `RegressionTest.trustRescuesAChildWhoseOtherReplicaMissedTheSplit`, in which the lagging node now restarts | Passes, and fails when `Node.trustDisk` skips blank replicas. |
| `Elections.shareCommitted`, `Follower.takeCommitted` | No fault by reading. Only committed entries are sent, the receiver first takes the sender's term and matches its log, and a marker proves only after a sync. |
| `Replicas.isNew`, `Replica.provenLevel` | No fault by reading. The split follows this boot's marker in an ancestor's log, or an operator has trusted that ancestor. |
| `Encoding`, `Cells.shareBytes`, `Commit.standIn` | No fault by reading. The other thread gets only finished, immutable messages. |

Not checked on 81f625f: the short primary through power cuts, lost or old disks, a kill of all nodes or an upgrade; long keys that don't compress; the probes;
the upgrade from 0.1.0; several machines; and all that the third check left out. Nothing shows how often the runs took the two new paths to a proven replica.

## The repeat on 285a2e7

A fifth model that wrote none of the system ran the release archive of 285a2e7, with the same tools, and each scenario once. All passed, with no wrong
answer or lost commit: 258,598 commits and 11,322,325 reads. **Twice a second death stopped some buckets, and `status` then spoke of an empty disk
that was not.** Each of the first three runs had an 8-core virtual machine to itself.

| scenario | memory | faults | commits | reads checked | peak resident MiB, small and large nodes |
|---|---|---|---|---|---|
| `long`, 240 s, seed 51 | 512MiB,1GiB | 21 | 42,985 | 2,859,319 | 555 and 1,075 |
| `faults`, 300 s, seed 31 | 2GiB,512MiB | 31 | 115,820 | 3,388,850 | 440 and 1,159 |
| `power`, 200 s, seed 35 | 512MiB,1GiB | 28 | 46,623 | 1,507,493 | 454 and 687 |
| Six virtual machines, 7 min | 512MiB,2GiB | See below | 53,170 | 3,566,663 | 569 and 1,922 |

In `long` no scan or backup failed, and long keys took nodes up to 8% beyond their memory; on the machines, 11%. The run that failed on 81f625f shared its
cores, so this one does not show how much of that stall the fix removed. In these two runs 1,567 transactions of long keys committed and 1,095 aborted.
`outcome` settled 411, all with short handles. Killed workers left 8 open, and nobody saw their writes.

The machines were five with 2 cores for the nodes (three of 512 MiB, two of 2 GiB) and one for the recorders, without TLS, at least 2 ms apart. The load was that of
`long`, with `wide` and `aged`. There were six power losses on one node and one on all, two partitions among nodes (one one-way) and one from the clients, a pause,
and an emptied disk, which was healthy again in 29 s. Last, a machine was destroyed. Its buckets were rebuilt unaided within 57 s, and the cluster was healthy after
`node remove`. No node ended by itself or set its disk aside. The closing scan was right, `verify` was clean, and no lock was left. Two of 26 scans ended as unavailable.

Four of those power losses were two rounds in which a 2 GiB node was off for 15 s, and a 512 MiB node then went off for 25 s while the first caught up.
The second round was added because the first left the restarted node only a moment.

| second death, after the first node listened again | buckets of 64 with no leader until the second returned | commits of 200 keys in 22 s, and before the round | healthy after its return |
|---|---|---|---|
| 1 to 2 s | 12 | 0, and 60 | 12 s |
| 5 s | 15 | 0, and 63 | 10 s |

| finding | detail |
|---|---|
| Under this load, a node that was away for 15 s could not stand in for another 5 s after its return. | docs/promises.md allows the wait where a replica "still needs a snapshot". Each restarted node installed 28, which fits, but it was not confirmed bucket by bucket. So these runs never showed a restarted node carrying all its buckets through a second death. |
| **`status` said that the restarted node "came back empty"**, for 5 and 6 of those buckets. Its disk was intact. | By reading, `Inspection.describe` leaves out a replica that is installing a snapshot, and `Diagnosis.isBlank` takes any that is left out for a replaced disk. The advice, to start the other node and keep its disk, was right. The message now says "came back empty or needs a snapshot". |

Not checked on 285a2e7: `lag`, `lag-large`, `deposed`, `large`, `chaos`, the probes and the upgrades; the short primary through the loss of direct writes, which these
machines keep; long keys that don't compress; and all that the third check left out, but for several machines.

## The repeat on 308c7c8

A sixth model that wrote none of the system read the changes since 285a2e7, and ran the release archive of 308c7c8, each scenario once and with a new seed. All passed,
with no wrong answer or lost commit: 702,583 commits and 23,839,532 reads. **`bench steady` missed its target for throughput.** Each run but the last had an 8-core
virtual machine to itself.

The old scenarios hardly make a large node merge, so `merges` is new: the faults of `large`, under 200,000 more keys of about 800 bytes. So is `watch.py`, which samples each
node's memory and what its merges write. `--doctor` caught its 21 forgeries in the record of `long`.

| scenario | `MEMORY` | faults | commits | reads checked | snapshots installed | MiB merged on nodes of 3 GiB or more | peak resident MiB, by size |
|---|---|---|---|---|---|---|---|
| `faults`, 300 s, seed 71 | 3GiB,512MiB,1GiB | 26 | 94,686 | 3,009,680 | 324 | 22 | 430; 757; 1,848 |
| `power`, 200 s, seed 72 | 3GiB,512MiB,1GiB | 24 | 40,399 | 1,187,812 | 89 | 26 | 451; 708; 1,825 |
| `lag`, 150 s, seed 73 | 4GiB,1GiB,512MiB | 6 | 89,705 | 1,465,263 | 89 | 22 | 422; 746; 2,379 |
| `upgrade` from 285a2e7, 200 s, seed 74 | 3GiB,512MiB,1GiB | 28 | 122,585 | 3,192,554 | 216 | 25 | 460; 739; 1,862 |
| `large`, 90 s, seed 75 | 1GiB,3GiB,512MiB | 9 | 24,326 | 803,011 | 302 | 153 | **619**; 935; 2,063 |
| `long`, 240 s, seed 76 | 512MiB,1GiB,3GiB | 20 | 45,276 | 2,848,477 | 230 | 75 | **566**; **1,049**; 2,826 |
| `merges`, 300 s, seed 77 | 3GiB,3GiB,1GiB,4GiB,512MiB | 23 | 81,115 | 5,508,035 | 474 | 2,538 | 453; 911; 2,673; 3,529 |
| `deposed`, 120 s, seed 78 | 3GiB,1GiB,512MiB | 11 | 73,019 | 1,368,882 | 82 | 23 | 436; 771; 1,830 |
| `calm`, 60 s, seed 79 | 3GiB,1GiB,512MiB | 0 | 36,342 | 828,514 | 43 | 21 | 299; 709; 1,831 |
| Six virtual machines, 7 min | 3GiB,512MiB,1GiB,4GiB,512MiB | See below | 95,130 | 3,627,304 | 45 or more | 142 | 503; 984; 2,555; 3,092 |

In `lag` a commit came within 2.1 s of each death. In `calm` no request was refused for needing a third forward.

The machines were five with 2 cores for the nodes and one for the recorders, without TLS, at least 2 ms apart. The load was the usual one, with `wide`, `aged` and long keys. There were
four power losses on one node and two on all, two partitions among nodes (one one-way) and one between the clients and two nodes, a pause, and an emptied disk, which was healthy again
in about 14 s. Last, a machine was destroyed. Its buckets were rebuilt unaided within about 45 s, and the cluster was healthy after `node remove`. No node ended by itself or set its
disk aside. The closing scan and backup were right, `verify` was clean, and no lock was left.

| change | result |
|---|---|
| The resident heap | Nodes of 3 GiB were at 1.6 to 1.8 GiB after 25 s of the usual load, and those of 285a2e7 at 0.5 to 0.7. No node of 3 GiB or more passed 92% of its memory. |
| Native LZ4 | On the machines, three recorders shared keys: the new client on Java 25, which had loaded the native library, and the new on Java 17 and the old on 25, which had not. |
| The quorum's counting, and the encoding of snapshots | By reading, the code only moved. |

| finding | detail |
|---|---|
| **`lhstore bench steady` exited with 1**: the last minute's throughput was 87.5% of the third's, against a target of 90%. | That is 2,237 against 2,557 a second. The minutes ranged from 1,981 to 3,346, and the last five had a mean of 2,833 against 2,642 for the second five. That suggests noise, but each of the last four minutes was slower than the one before, and one run cannot settle it. Rows (99%), log (93%) and memory (102%, at 1,277 MiB) were level. None of 13,130,571 checks was wrong, and no transaction failed. It ran once, with the nodes, the load and `watch.py` on 8 cores. Its nodes of 2 GiB keep the old pace of merges. |
| Long keys still take small nodes beyond their memory: by 11% at 512 MiB, and 2% at 1 GiB. | It was 8% and 5% on 285a2e7. docs/monitoring.md warns only of 8 MiB values, which took 21% more. |

Not checked on 308c7c8: power cuts during long merges, since `merges` only kills; the documented pace of an idle node's merges; whether the stalls at fresh memory are gone; kernels before 5.14;
a client whose native library can't load; `lag-large`, `clocks`, `reopen`, `chaos`, the probes and upgrades from earlier builds; and all that the third check left out, but for several machines.

# The fourth check

A model that wrote none of the system checked 0.2.0 from outside, through the public client and commands. No run gave a wrong answer or lost a commit or a notification, and no node ended by itself.
The last build checked was 8d1a734. Once [a lost machine](#a-machine-that-was-really-lost) left buckets waiting for an operator, as the manual says they will.

## How it was done

The tools are those of [the second check](#the-second-check), with more jobs, faults and scenarios. Each recorder has 12 `Store`s, and one more for each
of 24 readers that sleep between calls, and so ask the leaders of some seconds ago. Transactions now read before they ask for their timestamp, since to ask
first skips the preview. Buckets of 4 MiB keep the file splitting, and drains move them under other faults. Retention is 10 s.

```sh
# As root, with JAVA_HOME at a JDK 25. NEW is an unpacked release archive that all users may read.
MEMORY=1GiB,512MiB unshare --net journal/independent-check/faults.py /var/tmp/run all 330 1 $NEW   # or leases, all-power, emptied
journal/independent-check/check.py /var/tmp/run 10 --doctor
```

| promise | how it was checked |
|---|---|
| P1 to P3, with early commit timestamps and lingering locks | Every value and absence against the commits. Blind writes race with readers of the same 24 keys. Workers die at each stage, or are killed. |
| P4: two forwards | By the clients' own statistics only. |
| P5 and P6, with leases and previews | Leaders and the oracle are paused for up to 5 s, wake up cut off, or are cut off one way, while clients still reach them. In `leases`, a lease is 5 s and one node believes for 6 s that it leads. |
| P7: one emptied or old disk | As before. |
| Two emptied disks give the right answer or none | A third node is cut off, two others commit without it and come back empty, and one of their disks is put back after about 10 s. |
| SIGTERM ends a node within 8 s, and loses nothing | Timed, also on the oracle's leader. |
| Observers: none lost, none twice, no overlap | Each run lists its key's receipts and adds one. The last change of each key must have a run that saw it, no key more runs than changes, and each run must see the one before. Most keys change once or twice, a third by triggers. Runs throw, dawdle for up to 4 s and are killed. `awaitIdle` comes before the closing scan. |
| Scans in parts add up, also with `after` and filters | Up to 9 parts through different `Store`s, each cut short and resumed, are checked as one scan. |
| A hold keeps its snapshot | Those scans begin 15 to 30 s after their hold. Other open snapshots may have helped to keep it. |
| A backup is one snapshot, with its pending notifications | Backups by the command and by the nodes, under load, are restored into three new nodes, of which one is killed meanwhile (in the later runs of `faults.py`). One was cut short by a crash of all nodes, and resumed. Their scan is checked at the backup's timestamp, and their timestamps must be above it. |
| `outcome` is final, and refuses cut or foreign handles | Every unknown or abandoned commit is settled through a second `Store`, and reads must agree. |
| An upgrade node by node, with old clients | `upgrade` from 0.1.0, with old and new clients on the same keys. |

## The check can fail

`--doctor` catches its 27 forgeries. At first it missed one, a listing of receipts without its last: a run's commit is dated only by the reads that see it.
That forgery now takes an ordinary listing, and the weakness stays: a receipt that is visible late is noticed only if a run commits without it.

Four bugs of `simulator/plants` were built into real nodes and clients. Two slipped through the first version of the faults, which were then sharpened.

| planted bug | at first | now |
|---|---|---|
| `early-commit-unchecked` | 207 wrong reads | |
| `run-clears-later-change` | 536 lost notifications | |
| `lease-no-wait` | Missed: the default lease ends before an election does, and a node that flaps leads nothing. | 90 wrong reads, with longer leases and no node called flapping |
| `emptied-like-restarted` | Missed, probably because the killed nodes' last frames arrived when the cut ended. | 300 wrong reads, with a longer cut |

## Its runs

Each run had a virtual machine of 8 cores, unless it says otherwise. All passed. Commits leave out the observers' runs, and faults on several machines the killed workers.

| build | scenario | faults | commits | observers' runs | values and absences checked |
|---|---|--:|--:|--:|--:|
| ee0fe44 | `all`, 200 s | 17 | 98,831 | 34,007 | 3,842,068 |
| ee0fe44 | `leases` with the default lease, 200 s | 18 | 97,217 | 34,550 | 3,912,137 |
| ee0fe44 | `all-power`, 200 s | 16 | 46,037 | 21,237 | 2,257,375 |
| ee0fe44 | Six machines, 6 min | 12 | 104,167 | 48,838 | 6,012,262 |
| 72f6f9a | `all`, 330 s | 28 | 119,783 | 48,083 | 5,704,866 |
| 72f6f9a | `all`, 330 s | 27 | 121,316 | 49,293 | 5,243,717 |
| 72f6f9a | `upgrade`, 450 s | 37 | 165,299 | 0 | 4,952,489 |
| 72f6f9a | `emptied`, 130 s | 5 | 19,572 | 10,092 | 813,335 |
| 72f6f9a | `leases`, 240 s | 24 | 70,153 | 26,799 | 1,910,174 |
| 72f6f9a | `all-power`, 240 s | 26 | 54,704 | 26,387 | 2,364,556 |
| 58bf08f | `all`, 270 s | 24 | 77,376 | 33,749 | 3,165,438 |
| 58bf08f | `all`, 200 s, on 6 cores of a busy machine | 11 | 22,538 | 13,123 | 1,051,717 |
| 58bf08f | `leases`, 270 s | 28 | 95,705 | 35,274 | 3,072,626 |
| 58bf08f | `all-power`, 270 s | 29 | 69,739 | 29,679 | 3,047,191 |
| 58bf08f | `emptied`, 270 s | 9 | 30,615 | 15,118 | 1,454,517 |
| 58bf08f | `faults`, 270 s | 18 | 103,304 | 0 | 2,810,220 |
| 58bf08f | `upgrade`, about 280 s | 26 | 124,792 | 0 | 3,366,144 |
| 58bf08f | Six machines, 6 min | 17 | 98,262 | 47,907 | 4,384,327 |
| 8d1a734 | `all`, 360 s | 31 | 105,233 | 45,538 | 4,843,820 |
| 8d1a734 | `leases`, 360 s | 37 | 118,780 | 40,594 | 3,817,632 |
| 8d1a734 | `all-power`, 360 s | 37 | 59,472 | 29,659 | 2,784,791 |
| 8d1a734 | Six machines, 6 min, with [one lost](#a-machine-that-was-really-lost) | 17 | 17,153 | 8,042 | 499,142 |
| 8d1a734 | Four machines, three of them nodes, 2 min | 8 | 38,158 | 17,320 | 1,326,584 |
| | **all** | 502 | 1,858,206 | 615,289 | 72,637,128 |

The six machines were five of 2 cores for the nodes and one for the recorders, without TLS. They had power losses on one node and on all, partitions one way
and both, among nodes and from the clients, pauses, SIGTERM and an emptied disk. A worker was killed every 35 s.

Not checked: speed and scale; TLS and roles; S3; `recover` with no survivor or of the oracle; `--skip-unavailable`; `restore --resume`; the end of a hold; observers' backlogs on disk,
`drop` and the combiner; relays and five replicas; full, stuck or damaged disks; two old disks, which are beyond the promise; long keys; and how long a failover takes.
Reads of old snapshots and holds kept the safe point tens of seconds back, so few reads met it.

Not repeated on 8d1a734, which differs from 58bf08f in how a node comes to trust a slow peer again: `emptied`, `faults` and `upgrade`.

## A machine that was really lost

About 35 s into the last schedule on six machines, the host took node 1's machine away. The schedule went on: it restarted the others and emptied node 5's disk.
So 20 of 32 buckets waited, for up to eight minutes, 7 under the restart rule and 13 for a lost majority. `status` named both causes and the ways out, and a backup failed with the reason.

After `node trust` on three nodes, `recover --accept-loss` took 10 s. It rebuilt the 13 buckets and rolled back 7 transactions. The cluster became healthy, the
backup ended at a later attempt, and the whole record passed: nothing acknowledged was lost, and no notification. The run on four machines was added because this one had so little load.

## The tests that were changed for 0.2.0

Every changed or deleted line of an older test was read. All were outdated, and are as strict as before, except these.

| test | verdict |
|---|---|
| `BadDiskTest.assertWritesAreQuick` | A pause of 1 ms hid a needless conflict, and stayed after that was fixed. The test passes without it, and it is gone. |
| The simulator's `Scenario` | Its estimate of the data left out the observers', so it was wrong. But seeds that failed now take other courses, and no seed shows that the balancer settles in such a file of hundreds of buckets. |
| `ObserverCheck` | The old rule forbade a run that the manual allows. The new one is looser for writes, and trusts the order in which the bucket applied them. It keeps the promised bounds, and three planted bugs are still caught, two of them by it. |
| `DataFolderTest`, `LogFuzzTest` | Looser by design: a flipped bit may now end in a refusal that keeps the data. A wrong read still fails them. |
| `RaftSimulation` | It excuses a standstill once a majority was emptied, which it never tried before. |

# The check of recovery, restore and backup

It was of 0.3.0, and has [a page of its own](independent-check/recovery/README.md), with its tools. It found eight faults, of which four could give wrong answers. All are fixed.

# The fifth check

A model that wrote none of the system checked 0.3.0 from outside, with the tools of [the fourth check](#the-fourth-check). No complete record shows a wrong answer, or a
lost commit or notification. The last build checked was b734610. The runs were short and the machine was crowded, so this check is much smaller than the fourth.

## How it was done

A third of each new recorder's `Store`s leave their commits to a node, some with timeouts of 1 and 3 s, so that the client and the node work on one commit at once.
One recorder has the 0.2.0 client. A run of the three new scenarios takes under five minutes.

```sh
# As root. NEW and OLD are unpacked release archives. On few cores, JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1 leaves more time for the load.
unshare --net journal/independent-check/faults.py /var/tmp/run handed 150 1 $NEW $OLD   # or twins 60, outage 10
```

| promise | how it was checked |
|---|---|
| P1 to P7, also for coordinated commits | `handed`: kills of one, two and all nodes, pauses, cuts one way and both, emptied and old disks, killed workers. Unknown commits are settled through a direct `Store`. |
| Longer leases, rarer heartbeats, the flush policy, start delays and leaders by headroom cost no right answer | They were at their defaults, except in `leases`. Starved nodes asked for start delays of up to 4.8 s, one gave up leaders as overloaded, and `stutter` lets a node run for a fifth of the time. What they gain was not checked. |
| Of two processes as one node only one counts | `twins`: the newer has a copy of the disk or none. Then the older, which alone clients reach, is left with one witness. In all five cases the older exited and the newer went on. |
| Clean-up goes on beside lost buckets, and changes no answer | `outage`: two of five nodes stay down for 110 s and return. The safe point must pass the loss by 20 s. |
| An upgrade node by node | `bin/upgrade-test` from 0.2.0. |

With `shared-commit-silence-as-abort` built into the client, 60 s of `handed` gave 93 wrong reads.

## Its runs

All but the last had four cores of a machine with a load average of 40 to 100.

| build | scenario | faults | commits | values and absences checked | result |
|---|---|--:|--:|--:|---|
| c904a34 | `handed` | 2 | 2,740 | 77,285 | passed |
| c904a34 | `twins` | 3 | 20,217 | 432,751 | passed |
| c904a34 | `outage` of both of 2 buckets | 1 | 5,328 | 94,421 | passed |
| 510ec6e | `outage` of 9 of 32 | 1 | 8,993 | 133,926 | passed, with the safe point about 50 s past the loss |
| 510ec6e | `handed` | 11 | 24,853 | 516,077 | passed |
| 510ec6e | `leases`, with observers and a restored backup | 5 | 12,428 | 376,109 | passed |
| b734610 | `handed` | 13 | 20,614 | 419,021 | passed |
| b734610 | `twins` | 2 | 16,902 | 338,976 | passed |
| b734610 | `outage` of 9 of 32 | 1 | 3,176 | 44,431 | no wrong answer, but **the safe point was only 18 s past the loss** |
| b734610 | Six machines, 90 s, with observers | 9 | 33,112 | 553,319 | passed |

The six machines were five of 3 cores for the nodes and one for the recorders, without TLS. They had power losses on one node and twice on all, three partitions,
two pauses and an emptied disk. A worker was killed every 25 s.

## What went wrong

- **The last `outage` missed its limit.** The buckets were excused after about 42 s, as promised. Jobs of the 0.2.0 recorder waited up to 60 s for lost buckets, and their
  snapshots probably held the safe point. That was not proven, and the run was not repeated. The earlier two only demanded that the safe point move.
- **`bin/upgrade-test` could not pass from 0.2.0.** A refused 0.2.0 node stops by itself, as designed, and the script took that for a crash. It now demands that exit, and passed on b734610.
  Its first run shared four cores with `handed`, and failed earlier: the 0.2.0 client refused work as overloaded. No answer was wrong.
- **A first run on six machines, of 3 minutes, is void.** Each new worker overwrote the record of the one before, so the checker saw values that nobody had written.
- After a power loss on all, `status` once blamed "the snapshot at timestamp 0" for holding up clean-up. That is not fixed.

Not checked: speed and scale; TLS; thin clients other than the Java one, and a client's own choice of a coordinator; the exit with 2 of a twin whose peers hear the newer one;
a clock that was set back; two emptied disks; five replicas and relays; full disks; faults during the upgrade other than its restarts.
[Recovery, restore and backup](#the-check-of-recovery-restore-and-backup) had their own check.

## The tests that were changed for 0.3.0

None hides a wrong answer. These are looser than before.

| test | verdict |
|---|---|
| `HeadroomTest` | A weak node has 50 s to settle instead of 12, and flapping in that time goes unnoticed. |
| `SlowNodesTest` | The old test demanded a fault. In the new one a slow node has 8 s instead of 4 to take a freed place. |
| `TightDiskTest` | It takes the room at a quiet moment, so no test takes it during a compaction. |
| `RecoveryFaultsTest` | By design, a current survivor may lose a commit that it never heard confirmed and no other key shows. The manual says so. |
| The checker's `Attempt` | A coordinated commit of unknown outcome may take its timestamp after its client gave up. Direct ones are bound as before. |
