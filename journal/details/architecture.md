# Architecture: details

Passages that [the manual's page](../../docs/internals/architecture.md) leaves out or says more briefly, as of `30fd3a53`.

## Finding a key

The limit of two forwards counts stale images, placements and leaders alike. To keep it, each node reports the oldest table version under which it has a forward in flight.
The control group gives a key range a new bucket or leader only when all live nodes are past its last change. One node in ten is waited for only 2 s, because a node that has lacked its peers' table for 1 s
forwards nothing, and its clients ask another. Elections and repair don't wait at all. Where they would cause a third forward, the client gets a better route and tries again.

A link between two nodes may stay cut while both serve. A node that can't reach a leader therefore sends requests through another replica, which takes both forwards.
Reports go through another node in the same way. [Why](../one-link.md).

## Transactions

[One commit, step by step](../../docs/internals/commit.md) explains the protocol. Beyond that:

- The leader checks conflicts in memory and logs the result. Followers only apply it. Locks live in memory and in the log, and never reach RocksDB's rows.
- A new kind of read must leave a read mark and go through the lease, as `Gets` and `Scans` do.
- A leader rolls a lock back only after a confirmation round. A commit is remembered only while it has a lock, and a deposed leader's lock may be long gone.
- Each lock names its primary. If those names would take over 4 MiB, the primary is an extra deletion of a short [reserved row](../../docs/client.md#limits-and-settings).
- On a full disk, and for keys of over 1 KiB, a rollback leaves no marker unless it ends a lock or decides a transaction. Nodes have room for such keys only once, so the log names just their lock,
  and their secondary commits and rollbacks are answered before they are applied.
- A coordinator keeps nothing on disk. `core` knows it only by an interface in `protocol`.
- Observers and sweeps lock and commit *internal keys* in reserved rows. `KeyKind` tells them from users' keys, and only they reach `LockHook`.

[Observers, orders, restores, standbys, sweeps and recovery](../../docs/internals/jobs.md) are built on these transactions and on the table.

## Old versions

The fence passes an ended hold only on an offer made after that end, so that it counts the snapshots which were opened under the hold.

A bucket that has had no leader for 30 to 70 s, or that waits for a full replica, is *excused*: the safe point waits neither for it nor for locks whose primaries are in it.
Its locks may yet ask about commits, so each node first leaves a *commit marker* for each recent version. A later commit gets one only if it may have a lock in an excused bucket.
The markers go when all buckets are back. With over 1,024 such buckets, clean-up waits.

A read of [changes](../../docs/changes.md) needs only each key's last version, which outlasts the safe point unless it is a deletion. So a feed, or a hold of deletions, keeps just those, and each node logs
from when on it has them all. A feed is a record in the table, with a timestamp for each range of positions.

## Identity

A node's log names its cluster and its id. An empty node first asks its `--join` addresses which cluster they are in, and
takes a table from that one only. `init` collects a durable pledge from every node before the cluster exists. A folder
is pledged to one cluster at a time, and of rival `init`s the one with the lowest cluster id holds out. Once all have pledged, each
binds itself until the founder releases it. A node that a running cluster calls pledges nothing.

The node that a client is connected to checks its [rights](../rights.md): `RequestGuard` what it asks for, and `AnswerGuard` what it is sent. A new operation is closed to limited clients until it is listed there.

Each [recovery](../../docs/recovery.md) starts a *generation* of the whole cluster, with a random id, its parent, and the nodes that it gave up.
A frame names its sender's generation, and is acted on only within it.

| at the first contact | does |
|---|---|
| a node of an earlier generation | adopts the new one, or exits with its folder untouched if it was given up. Nodes keep greeting members that are down or draining, so that contact comes within a second or so of the network allowing it. |
| a client of an earlier generation | adopts it, and fails its open snapshots and transactions as too old. From then on it refuses nodes of earlier generations, and tells them unless TLS limits it to a client's role. |
| a node of a *rival*, which another recovery started from the same parent | is ignored, and `status` warns of it. Neither side deletes anything. |

Each start of a node takes a number above its earlier ones. Peers refuse all but the highest that they know, and pass it on with markers and snapshots.
A quorum of a group does so before the start is proven there, so of two processes that run as one node, only one counts. The refused one exits once the other has repeated its number.

## Timestamps

A timestamp is Unix milliseconds above a 20-bit counter. The oracle's leader commits a ceiling ahead of use, and a new leader starts at the old ceiling.
When it reckons a version's age, the oracle leaves out what a clock has gained by jumping or running fast.

Any node combines requests for timestamps, always into one that leaves after they came. A large cluster has a tree of such [relays](../../docs/internals/placement.md#relays).
A node relies on its relay only while the control group keeps confirming its reports, and a client whose relays are late picks another node. [Why](../relay-tree.md).

After a bucket's failover, the oracle steps past the old leader's [lease](../../docs/internals/commit.md#reading), so that writers need not wait. Such steps may put timestamps up to 3 s ahead of the time of day,
which it makes up by running an eighth slower. With no such room left, writers wait out the lease of 0.4 s.

## Replication

A leader names one follower its *heir*, on one of its [mates](../../docs/internals/placement.md#where-replicas-go) if it can, and shares its groups evenly among those. A new entry goes at once only to
the heir, and to as many more as a majority needs. The others get it with the next heartbeat, or after
10 to 20 ms if the commit is late. The heir campaigns first when the leader falls silent or its connection is reset,
and is handed the group when the leader's node stops or is in trouble.

Nodes that share a group send each other one *beat* every 100 ms, which stands in for the heartbeats of all their
groups that have no news. Such a group rests, and is visited every 2 s. Beats and resets decide only when an election
is tried, so a wrong one costs nothing but time. A node's frames name the partners whose beats have just stopped, so that clients go round them without waiting.

### Slow disks and links

Beats also time each link, and tell how long a batch of each node's log takes. Beyond 100 ms, whatever waits for an answer waits longer in proportion:
votes, hand-overs, snapshots, forwards, orders, moves, the oracle's ceiling and a sweep's lease. The heir's wait for its leader's next heartbeat does not grow, so a dead one is noticed as soon as ever.
A disk that is far slower than most counts as stuck, and a link that is far slower than another is gone round. With syncs of a second or more, clients need a longer timeout to sit out a change of leader.
[Why](../slow-pace.md).

## Threads and sending

A node's loop works in turns: it reads every ready socket, runs its timers and finished disk work, and then sends one frame to
each peer and client that is owed something. A busier loop has longer turns, and so makes larger batches by itself. A client's
network threads work in the same way.

Waking a core takes longer than a step of a commit. So for 6 ms after it has led a write, a quiet loop with fewer than 32 clients polls for up to 0.5 ms after each turn.
Its own entries then wait 0.1 ms for those of other leaders, so that they share a sync. It needs four cores, and stops when another thread wants its core. An idle node sleeps.

Thousands of clients send frames of one or two requests, whose system calls cost more than the requests do. When 32 clients or
more keep the loop busy for three quarters of a core, *socket threads* take over their connections. More of them start as they
fill up, to half of the cores, and they hand the connections back after a calm spell. A node with one or two cores has none.

Every network thread, in a client, a [link agent](../../docs/link.md) or a node, has one `FlushPolicy`. Each of its waits grows while its cause lasts, and is gone half a second after that:

| what waits | while | at the most |
|---|---|---|
| A write to another machine | writes follow each other within a round trip, and they and the wait for a core take over 15% of the thread's time | until four round trips after the last one, or 8 ms; down to one on a busy link. Nodes without buckets never wait. |
| The next turn of a thread with 32 clients or more | the thread is busy for over a third of its time | until 0.5 ms after the last one began |
| The next turn of a socket thread | a loop of its process spaces its own | until 1 ms after the last one began |

So one transaction at a time never waits. Nor does the holder of a turn that others queue for: its requests are *urgent*, and so are their answers and the replication that they need.

Nobody waits for a heartbeat, a lease's renewal or a secondary commit. Those messages and their answers ride in frames that go anyway,
so two quiet nodes send each other one frame every 100 ms. One transaction's prewrites and commit timestamp, if they come in one frame, are answered in one.

Flushes, compactions, clean-up, whole scans and the sending of snapshots run 5 nice levels below the process. From Linux 6.12
on, the loop and the log also ask for short time slices, so that they get a core as soon as they wake. Neither needs a
privilege. Both work on x86-64 and ARM64.

## Admission

A lock counts with 320 bytes for its objects. From half of `lock-bytes` on, younger transactions wait for older ones. Beyond it only the oldest goes on, and a node that is behind catches up one bucket at a time.
If the oldest stands still for half a second, the others get a conflict. Transactions with up to 16 KiB of locks go out of turn, within a 32nd of the limit for each node's leaders. One transaction may always take 103 MiB, which is room for the largest.

A coordinator takes no work beyond `request-limit` keys or `backlog-bytes`, and no reads beyond half of that. Its commits share the memory for locks, and a
long one that does not fit is refused before it is parsed. Each frame says what its sender is short of, so a leader also judges for its other replicas.
[Why](../one-admission.md).

## Loops

A process may run several *loops*. Each is a whole node to the rest of this page: a member of the table with an id, a log and rows of its own, and an equal part of the
process's memory and free disk space. The first has the process's address, and the others `HOST:PORT/1` and so on. Loops of one process are *siblings*, and start and stop together.

- **One connection** joins two processes, or a client and a process, and each frame names its loops. Socket threads have all connections, so a stuck loop holds up
  other threads' loops for 0.1 s at most. Frames for it are dropped once they fill its part of the network's memory.
- **Siblings beat in the same tick,** so their heartbeats to one process share a packet. A heartbeat wakes no loop: it waits for the next tick.
- **Threads:** one for each loop, up to one for every three cores. Further loops share those, and their wake-ups.
- **A loop that waits for a core,** and has 32 clients or more, spaces its turns up to 1.5 ms apart and syncs once in 8 ms. One that is only busy syncs once in 4 ms. A hot row's urgent frames end both waits.
- **Between siblings** a frame is handed over as an object. Passing a request to a sibling is no forward, unless it has just come from one.
- **A client that names no loop** is served by one that its connection picks, which passes requests on and gathers observers' work from all. It gets a table with plain addresses.
- **The control group** never places a group on two loops of one process, and drains and removes them together. During a move between two, they share one vote, which counts only if both agree. Later loops join from feature level 5.

## Regulators

A *regulator* delays, limits or moves work by what it has measured. Each decision has one owner, and no promise depends on any of them.
Gauges are [metrics](../../docs/monitoring.md) unless they name something else.

| regulator | goes by | decides | gauge | why |
|---|---|---|---|---|
| `Shares` | How long work waits in a node, and what each name asks | [How many transactions a name may have under way](../../docs/internals/client-internals.md#overload), and the pace of batch work | `permit_wait_seconds`, `top --clients`; `Statistics.delayedMillis` | [shares](../shares.md) |
| `Pace` | How long syncs and round trips take | [How long nodes wait for each other](architecture.md#slow-disks-and-links) | `slow_pace_beats_total` | [slow pace](../slow-pace.md) |
| `Restraint` | A store's waits for turns | That its new transactions wait up to 50 ms beside a hot row | `Statistics.queuedMillis` | [hot rows](../hot-rows.md) |
| `ReadRates` | How often a key is read | [How many nodes share its reads](../../docs/internals/commit.md#a-key-that-everybody-reads) | `relayed_reads_total` | [shared reads](../shared-reads.md) |
| `Lag` | How late all of a store's answers come | How soon it pings a node, goes round it, or renews a lock | `Statistics.allowanceMillis` | [falling behind](../falling-behind.md) |
| `ThreadNeed` | How busy the threads of a store or a link agent are | How many it uses | `Statistics.threads`, `link_threads` | [crowd](../crowd.md) |
| `Vigil` | Whether a quiet loop's core is wanted | [Whether the loop stays awake during a commit](../../docs/internals/architecture.md#threads-and-sending) | `loop_polled_seconds_total` | [lone commit](../lone-commit.md) |
| `Thrift` | How long a loop waits for a core | [How far apart its turns and syncs are](../../docs/internals/architecture.md#loops) | `core_pressure_percent` | [thrift](../thrift.md), [cadence](../cadence.md) |
| `FlushPolicy` | What packets and turns cost a network thread | [When it sends](../../docs/internals/architecture.md#threads-and-sending) | `flush_pressure_percent`, `crowd_pressure_percent` | [gap](../gap.md), [flush policy](../flush-policy.md) |
| `SocketThreads` | How busy the sockets' threads are | Which threads serve the sockets | `socket_threads` | [crowd](../crowd.md) |
| `PagesInFlight` | The table's pages that wait in a node's send queues | Whether a node that asks for a large page gets it now | `network_queued_bytes` | [founding at size](../founding-at-size.md) |
| `CatchUp` | A bucket's writes, and a lagging replica's progress | How fast the replica gains on the writers | `catch_up_pauses_total`, `refusals_total` | [failover](../failover.md), [tails on disk](../tails-on-disk.md) |
| `CopyPace` | How long a node's locks take to be logged | How fast it sends and takes snapshots | `snapshot_limit_bytes` | [copy pace](../copy-pace.md) |
| `BulkQueue` | Whether transactions run | The disk's time for wide scans and loads, and by the same rule the time for sweeps | `bulk_yield_ticks_total` | [storage's regulators](../storage-regulators.md) |
| `CompactionRoom` | Free space | How large compactions are, and that one without room is done in pieces | `rows_first_level_bytes`, `rows_compaction_pieces_total`, `rows_compactions_abandoned_total` | [tight disk](../tight-disk.md) |
| `Reserve` | What a full disk has left, and what the log has taken of it | When deletions wait, and how far replicas catch up | `refusals_total` | [the reserve](../reserve.md) |
| `CachedPages` | A miss in the page cache | That the next values are left to the reading threads | `rows_value_reads_untried_total` | [storage's regulators](../storage-regulators.md) |
| `ValueCleaner` | Garbage and free space | When value files are cleaned, and how fast | `rows_value_excess_bytes` | [storage's regulators](../storage-regulators.md) |
| `LeaderBalancer` | Each node's headroom | Which nodes lead | `leaders` | [headroom](../headroom.md) |
| `WarmUp` | A node's own catching up | When it is handed leaders | `settling` | [cold and silent](../cold-and-silent.md) |
| `SlowNodes` | How late a node answers its peers | That it is relieved, set aside or replaced | `impaired` | [headroom](../headroom.md) |
| `Absences` | A node's silences | That one which flaps leads nothing | `impaired` | [slow nodes](../slow-nodes.md) |
| `Balancer` | Each node's bytes, and how fast the data grows | Which replicas move | `replicas` | [balancer](../balancer.md) |
| `Repair` | A move's progress | When it gets another target | `held_up_seconds` | [moves that settle](../moves-that-settle.md) |

The rest are plain bounds, which only count: a store's transactions, large commits and reads in progress, the transactions that its thread starts in a turn, and a node's
[requests, unwritten bytes and locks](../../docs/settings.md#memory-disk-and-overload), large answers on their way, and leases.

## Durability and restarts

All groups on a node share one log. A small batch is written to two files under one sync. A large one is synced, and then a mark of where the log ends.
So a lost batch never passes for a torn one. Votes and acknowledgements wait for both writes. A
checkpoint of every replica's state is stored with the rows, and a restart replays the log after it.

A replica that was away is sent the entries that it missed at twice the rate of its bucket's writes, or at 16 MiB/s from each
leader if that is more. So under load it takes about as long to catch up as it was away. If commits are waiting for it, there
is no limit. The entries wait in memory, and then in temporary files. One that has missed more than the others
[keep](../../docs/settings.md#memory-disk-and-overload) gets a snapshot.

Commits don't wait for a replica that is behind. But if it has taken entries for 20 s without catching up, and its node
is not set aside as slow, its bucket's writers are held to three quarters of its speed until it has.

### Quorums

The marker commits within a moment, but reaches its replica only as that catches up. If the group loses its leader meanwhile, any other replica sends the committed entries at full speed.
A bucket that was split off since a node started is proven there from the first, since no older disk can have held it.

An emptied node may have forgotten that its group has moved to others. So it counts as down until a quorum of the control group has confirmed its table since it started, and never counts among
members that this table has replaced. Until the table records the end of a move, the replicas that it lists count as the group's. The same goes for an unproven replica of a group that a recovery
has left with one or two voters, and fewer than `--replicas`, and of any such bucket in a cluster of three nodes or more, since the group may have grown. If that is the control group, nobody can confirm the table, so it waits for `lhstore node trust`.

A leader that hears only a bare majority, the *pair*, benches the other voters, if another node misses them too. Each phase below is a configuration entry, which is in force once appended, and waits until the last is committed.
The table hears nothing of them, a split's child inherits them, and a benched group rests like any other. [Why](../benching.md).
