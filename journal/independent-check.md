# The independent check

A model that wrote none of the system checked it from outside, through the public client and commands, and by reading
`raft`, `core`, `storage` and the client against the design's rules. All runs were on one 32-core machine with a load
average of 50 to 90, so they say nothing about speed. The code changed throughout; runs are listed in order.

## Result

No run gave a wrong answer or lost a commit. The check found seven faults, two by reading and five on real processes,
of which three could lose data or serve stale data and one could end the cluster. All are fixed: see [bugs.md](bugs.md).

**Not shown:**

- **An unbroken hour of `chaos`.** Each attempt ended early, as listed below, and after the last fix no hour was left.
- **Separate machines.** None could be had for this check. Power cuts and wrong clocks were imitated on one machine, and
  partitions were made by proxies. The install steps were followed without systemd.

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

With the restart rule off, the same command reports lost commits. [history-checker.md](history-checker.md) says what it
took to get there.

## Other runs

[powercut.c](powercut.c), preloaded into the nodes, undoes at each start the writes that no sync covered: all of them, or
a random half of their blocks, direct writes included. It treats names as durable at once. When it is told to ignore
the log's syncs, the cluster does not come back, so it has teeth.

| what | result |
|---|---|
| 180 s of `chaos` with 30 power cuts of one node and 11 of all | passed; no operator, no disk set aside |
| 150 s with power cuts, pauses and partitions, and each clock up to 8 hours off and jumping every 16 s | passed |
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
  history becomes too old early. By reading; no answer is wrong.
- A group that has lost two of three disks has no way back but a backup, even though the third holds nearly everything.
- Several speed targets are missed; docs/growth.md marks them. Speed, the design's scale, full and hung disks, and failed
  syncs were not checked here.
