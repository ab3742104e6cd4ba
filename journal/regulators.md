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
