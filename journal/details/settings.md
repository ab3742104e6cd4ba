# Settings: details

Passages that [the manual's page](../../docs/settings.md) leaves out or says more briefly, as of `30fd3a53`.

The defaults suit most clusters. Those marked ‡ can [change on a running cluster](../../docs/operations.md#change-the-replicas-or-settings), with `lhstore configure --set NAME=VALUE`.
For the others, give every node the same `--set NAME=VALUE`, or give it to `cluster up`.
Values are whole numbers, and may end in `KiB`, `MiB` or `GiB`. A node reads them when it starts, and exits with 2 at one that it can't run with, naming the range. A limit of a node is that of each of its [loops](../../docs/internals/architecture.md#loops). The number of replicas,
the bucket size and the retention time are not settings: [`init`](../../docs/commands.md#clusters) sets them, and `configure` changes them.

## Failure detection

| setting | default | meaning |
|---|---|---|
| `heartbeat-millis` | 100 | How often a node tells its peers that it is alive. A bucket with no news sends a heartbeat of its own only every twentieth time. |
| `election-millis` | 700 | The follower that a group's leader has named its heir campaigns after this much silence, and the others after up to half as much again. A node that has been punctual for ten times this is given up after four sevenths of it. |
| `disk-stall-millis` | 2000 | A node whose disk has not answered for this long stops leading. A disk that is always slow [gets longer](architecture.md#slow-disks-and-links). |
| `down-millis` | 3000 | A node that has not reported for this long is down: routed around, and not waited for. A loop whose siblings report gets three times as long. It is [benched](../../docs/promises.md#the-restart-rule) then if its process has ended, and otherwise after five times as long. |
| `nodes-per-relay` | 32 | A cluster of more loops than this has [relays](../../docs/internals/placement.md#relays), one for every so many nodes. Reports use them only if `down-millis` is at least ten times `report-millis`. |
| `zone-repair-millis` | 3600000 ‡ | The same while most nodes of its zone are down. |
| `slow-millis` | 18 ‡ | A node is [slow](../../docs/internals/placement.md#slow-nodes) only if its peers wait this much longer for it. 0 calls no node slow. |
| `probation-millis` | 20000 ‡ | A slow node leads again after it has kept up for this long. Each relapse doubles the time. |

## Transactions

| setting | default | meaning |
|---|---|---|
| `lock-patience-millis` | 100 | How often the primary is asked again about a lock that stays in somebody's way. |
| `turn-millis` | 1000 ‡ | A turn on a hot key passes on if its holder has neither renewed it nor locked the key for this long. Clients renew every 300 ms. |
| `wait-millis` | 1000 | A request that has waited this long is sent back, and the client sends it again. |
| `hot-reads-per-second` | 4000 | A key that a crowd reads more often gets a [relay](../../docs/internals/commit.md#a-key-that-everybody-reads) for each so many reads. |
| `lease-millis` | 400 | The span of a [read lease](../../docs/internals/commit.md#reading), in timestamps. Keep it above three heartbeats. 0 turns leases off. A node keeps the leases of 500 buckets at most. |
| `ceiling-millis` | 3000 | How far ahead of use the oracle commits its ceiling. |
| `snapshot-limit-millis` | 21600000 | An open snapshot keeps its versions for about this long beyond the retention time, or beyond the hold under which it was opened: six hours. |
| `erase-millis` | 86400000 | What no snapshot can read any more is [in no file](../../docs/internals/disk-format.md#erasure) after this long: a day. |
| `fence-millis` | 2000 ‡ | The least time between two steps of the safe point. With a long retention time they are rarer. |

## Memory, disk and overload

A node lowers the defaults marked * to what its [`--memory`](monitoring.md#memory) can hold, and those marked † on a disk under 16 GiB. It takes a given value as it is.

| setting | default | meaning |
|---|---|---|
| `checkpoint-bytes` | 512MiB * † | The most log that is written between two checkpoints, and so the most that a restart replays. A sixteenth of it is enough after 50 s. |
| `tail-bytes` | 128MiB * | Applied entries kept in memory for replicas that lag, counted with 96 bytes each for their objects. More go to disk. |
| `tail-disk-bytes` | 16GiB * | The same on disk, where they take at most half of the free space. Beyond this, those replicas need snapshots. Beyond a sixteenth of it, a node that is down is owed no more of a bucket's log than the bucket's size. The rows of a slow snapshot wait on the disk only while they leave three times this much free. |
| `queue-millis` | 15 | When work keeps waiting in the node for longer, it [rations](../../docs/internals/client-internals.md#overload) the busiest clients, and aims at about a fifth of this. |
| `least-share` | 128 | The reads and writes that a name may have in each tick of an overloaded loop. They shrink once work waits over four times `queue-millis`. |
| `request-limit` | 50000 * | Beyond this many requests in progress, reads are refused; beyond half as many again, prewrites too. |
| `backlog-bytes` | 128MiB * | Beyond this many bytes on their way to the disk, prewrites are refused, short ones only after a sixteenth more. So are other requests with long keys, once those in progress take as much (commits and rollbacks: twice as much), or those that wait to be answered do. |
| `recent-write-slots` | 262144 | The size of the table of recent writes that answers conflict checks, and of the table of recent reads. A power of two. |
| `batch-bytes` | 1MiB | The size of a log entry, an append, a part of a snapshot or a page, unless one value is larger. |

## Splits and moves

[Splits, placement and repair](../../docs/internals/placement.md) has the rules that use these.

| setting | default | meaning |
|---|---|---|
| `load-factor-percent` | 80 ‡ | The file splits when its buckets are this full on average. |
| `leaders-per-node` | 6 ‡ | A young file splits early, until each node can lead this many buckets. |
| `early-split-bytes` | 1MiB ‡ | Early splits stop where buckets would hold less than this on average. |
| `balance-percent` | 5 ‡ | The balancer acts on nodes that are further than this from the mean. |
| `moves-per-node` | 8 ‡ | Moves for the sake of balance that a node may be sending, and as many that it may be receiving. |
| `move-patience-millis` | 30000 ‡ | A move gets another target after this long without progress, plus an allowance for its size and age. |
| `snapshots-at-once` | 4 ‡ | Copies of buckets that a node sends at once. It receives twice as many. |
| `snapshot-bytes-per-second` | 1GiB ‡ | How fast a node sends them at the most. Under load it [finds its own rate](../../docs/sizing.md#repair-and-growth). Below 64MiB, this also slows mending and replicas that lag. |

## For experiments

| setting | default | meaning |
|---|---|---|
| `paper-forwarding` | 0 | 1 forwards as the LH* paper does, from the addressed bucket's level, and not straight to the known owner. |
| `trust-disk` | 0 | 1 turns the [restart rule](../../docs/promises.md#the-restart-rule) and its benches off, as `--trust-disk` does. An old copy of a disk can then lose data. |
