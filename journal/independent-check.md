# The independent check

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
