# What each regulator gains by itself

0.2.0 had about 29 regulators, each tuned on one machine. Eighteen are left, which is more than the half that we wanted: nearly all that we switched off turned out to pay. The table has what each gains alone. *Simulated* figures are of one seed.

| regulator | measured by | with | without | verdict |
|---|---|---|---|---|
| `StartDelay` | Simulated [flood](falling-behind.md#a-flood-and-third-forwards): commits a second and node | 172 to 203 | 11 to 15 | kept |
| `Lag` | Simulated generator behind a [narrow network](falling-behind.md#a-generator-that-fell-behind-stayed-behind): p50 in the fourth round | 0.1 s | 16.5 s, and growing | replaces the patience of `Peers`, which gave 18.7 s |
| `Restraint` | `hot` with 256 at once: p99, at the same rate | 120 ms | 670 ms | kept |
| `Lanes` | One store: `crawl` transactions a second | 48,000 to 51,000 | 32,000 to 35,000 | kept |
| `SocketThreads` | 2,000 stores, coordinated: transactions a second | 26,000 to 28,000 | 16,000 to 18,000 | kept |
| `FlushPolicy` | 33 machines: p99 ([crowd](crowd.md#when-to-send)). On one machine each wait gains 0 to 8%. | 160 ms | 252 ms | kept |
| `PagesInFlight` | Simulated `init` of 40 nodes: bytes of pages in one turn ([founding](founding-at-size.md)) | 18,505 | 144,339 | kept |
| `Fallbacks` | `crawl` at 17,000 a second: p50 and p99 | 6.1, 15.7 ms | 6.5, 16.9 ms | **deleted**: the period is 10 ms, and later [all of it](both-followers.md) |
| `CatchUp` | The same load: p99 of the second in which a node goes on after a pause of 6 s, three times each | 58, 34, 31 ms | 112, 59, 189 ms | kept |
| `Backlog` | A simulated replica with a stalling disk ([tails](tails-on-disk.md#a-replica-that-never-catches-up)) | catches up | never does | **merged** into `CatchUp` |
| `LeaderBalancer` | Simulated [weak node](falling-behind.md#the-start-delay-wound-up-on-a-weak-node): its delay after 25 s | 2.6 s, and falling | 9.0 s, and growing | kept |
| `Balancer`'s wait for a bulk load | Simulated load of 30 nodes: replicas copied | 18 | 86 | kept |
| `Repair`'s patience | A simulated move to a node that takes nothing (`ControllerTest`) | ends | never does | kept |
| `WarmUp` | Five restarts under load: longest transaction and p99 ([cold and silent](cold-and-silent.md)) | 257, 77 ms | 946, 179 ms | kept |
| `SlowNodes` | Simulated p99, 5 s after a node gets a fifth of the CPU, a slow disk, 100 ms of delay or 5% loss | 4 ms each | 83, 44, 404, 344 ms | kept |
| `Absences` | A simulated node that is up 8 s in 12: transactions over 250 ms, of 9,000 | 31 | 144 | kept |
| `CachedPages` | µs a commit in the reading threads and the loop ([storage](storage-measured-again.md#each-regulator-alone)) | 400 to 440 | 495 to 533 | kept |

`BulkQueue`, `CompactionRoom` and `ValueCleaner`, and the deletion of `CompactionRate`, are in [storage's regulators](storage-regulators.md).

`Lanes` and `SocketThreads` do not run in the simulator, which has no threads.

## Fallbacks and CatchUp

Both were switched by the clock inside one run, of five nodes on 12 cores at 40% of their peak. `Fallbacks` changed every 3 s, for 13 and 14 measured seconds. The median second's p99 was 12 ms with the
adapting period and 15.5 without. In the simulator, whose disks take a millisecond, the period mostly sat at its limit:

| period | p50 and p99 in ms, and frames a second, with a round trip of 1 ms | of 8 ms |
|---|---|---|
| adapting | 20, 37; 1,324 | 136, 256; 1,510 |
| 2 ms | 19, 34; 1,536 | 133, 246; 1,644 |
| 5 ms | 20, 36; 1,362 | 135, 255; 1,612 |
| **10 ms** | 20, 38; 1,317 | 134, 252; 1,506 |
| 100 ms | 20, 38; 1,319 | 144, 268; 1,327 |

`CatchUp` and `Backlog` were the two ends of one rule: a replica that lags is sent at most twice what its writers write, and in the end at least four thirds. They shared their input and their
heartbeat. The merge removed a class and no behaviour. The third run without the pace was already slow before its pause ended, so its 189 ms is not all the catching up's.

## The regulators of 0.7.0

Each decision has one owner. The gauges are metrics, unless they name something else.

| regulator | goes by | decides | gauge | why |
|---|---|---|---|---|
| `Shares` | How long work waits in a node, and what each name asks | How many transactions a name may have under way, and the pace of batch work | `permit_wait_seconds`, `top --clients`; `Statistics.delayedMillis` | [shares](shares.md) |
| `Pace` | How long syncs and round trips take | How long nodes wait for each other | `slow_pace_beats_total` | [slow pace](slow-pace.md) |
| `Restraint` | A store's waits for turns | That its new transactions wait up to 50 ms beside a hot row | `Statistics.queuedMillis` | [hot rows](hot-rows.md) |
| `ReadRates` | How often a key is read | How many nodes share its reads | `relayed_reads_total` | [shared reads](shared-reads.md) |
| `Lag` | How late all of a store's answers come | How soon it pings a node, goes round it, or renews a lock | `Statistics.allowanceMillis` | [falling behind](falling-behind.md) |
| `ThreadNeed` | How busy the threads of a store or a link agent are | How many it uses | `Statistics.threads`, `link_threads` | [crowd](crowd.md) |
| `LoopCores` | Whether a loop is busy, and whether another program uses its core | Whether it has a core to itself | `loop_cores` | [loop cores](loop-cores.md) |
| `SpareCores` | Whether that work starves | Whether flushes and compactions get only cores that nobody else wants | `compactions_yield`, `row_writes_yield` | [spare cores](spare-cores.md) |
| `SpareCores`, with `Steadiness` | How long drains and parities want a core | Whether they get only the gaps of the loops' cores | `bursts_yield` | [bursts](bursts.md) |
| `Pacing` | How busy a thread with a crowd of clients is, and how long it waits for a core | How far apart its turns and syncs are | `core_pressure_percent` | [batching](batching.md#one-policy) |
| `FlushPolicy` | What packets cost a network thread | How far it spaces its writes to other machines | `flush_pressure_percent` | [gap](gap.md) |
| `SocketThreads` | How busy the sockets' threads are | Which threads serve the sockets | `socket_threads` | [crowd](crowd.md) |
| `PagesInFlight` | The table's pages that wait in a node's send queues | Whether a node that asks for a large page gets it now | `network_queued_bytes` | [founding at size](founding-at-size.md) |
| `CatchUp` | A bucket's writes, and a lagging replica's progress | How fast the replica gains on the writers | `catch_up_pauses_total`, `refusals_total` | [failover](failover.md), [tails on disk](tails-on-disk.md) |
| `CopyRegulator` | How long a process's locks take to be logged | How fast its loops send and take snapshots | `snapshot_limit_bytes` | [copy pace](copy-pace.md), [for a process](copies-for-a-process.md) |
| `BulkQueue` | Whether transactions run | The disk's time for wide scans and loads, and by the same rule the time for sweeps | `bulk_yield_ticks_total` | [storage's regulators](storage-regulators.md) |
| `CompactionRoom` | Free space | How large compactions are, and that one without room is done in pieces | `rows_first_level_bytes`, `rows_compaction_pieces_total`, `rows_compactions_abandoned_total` | [tight disk](tight-disk.md) |
| `Reserve` | What a full disk has left, and what the log has taken of it | When deletions wait, and how far replicas catch up | `refusals_total` | [the reserve](reserve.md) |
| `CachedPages` | A miss in the page cache | That the next values are left to the reading threads | `rows_value_reads_untried_total` | [storage's regulators](storage-regulators.md) |
| `ValueCleaner` | Garbage and free space | When value files are cleaned, and how fast | `rows_value_excess_bytes` | [storage's regulators](storage-regulators.md) |
| `LeaderBalancer` | Each node's headroom | Which nodes lead | `leaders` | [headroom](headroom.md) |
| `WarmUp` | A node's own catching up | When it is handed leaders | `settling` | [cold and silent](cold-and-silent.md) |
| `SlowNodes` | How late a node answers its peers | That it is relieved, set aside or replaced | `impaired` | [headroom](headroom.md) |
| `Absences` | A node's silences | That one which flaps leads nothing | `impaired` | [slow nodes](slow-nodes.md) |
| `Balancer` | Each node's bytes, and how fast the data grows | Which replicas move | `replicas` | [balancer](balancer.md) |
| `Repair` | A move's progress | When it gets another target | `held_up_seconds` | [moves that settle](moves-that-settle.md) |

Other limits are plain bounds, which only count.
