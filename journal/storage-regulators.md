# Storage's regulators, each by itself

Storage had six regulators. Three had no gauge, and [two](storage-measured-again.md#each-regulator-alone) had never shown a gain. **Four are left.**

| regulator | measured by | with | without | verdict |
|---|---|---|---|---|
| `BulkQueue` | `crawl` at 8,000 a second beside six exports: the median second's p99, in ms | 17, 14, 9 | 38, 27, 27 | kept |
| `CompactionRate` | [Below](#the-pace-of-compactions) | | | **deleted** |
| `JobSizes` | `TightDiskTest`: the least free space of 63 MiB under overwrites | 13 MiB | 3.4 MiB, which is within the reserve | **merged** into `CompactionRoom` |
| `PiecewiseCompaction` | The same test: deletions after another program has taken the room | The space comes back | Writes stop for good | **merged** likewise |
| `CachedPages` | Values that the kernel does not hold: µs on the asking thread for each, in two runs | 4.3, 4.2 | 31, 31 | kept |
| `ValueCleaner` | `RowsBenchmark 20 256 4`: MB moved beside 1,117 written, in two runs | 31, 31 | 378, 404 | kept |

`BulkQueue` was switched every 10 s within one run, on a quiet machine, with three nodes on six cores and their disks in memory. Without it, two pages of full size are read at once.
The other rows are from a busy machine.

`CachedPages` is the rest that it takes after a miss. A miss starts the disk read on the caller's time, and the caller is the node's one loop. All threads together spent
about the same either way, 54 against 61 µs.

`ValueCleaner` was compared with a fixed limit on garbage, an eighth of the live size, which is what a tight disk needs. That also took 112 and 127 µs a commit in the last minute, against 91 and 97. Its pace
made no difference there, on a roomy disk. The gain of its haste on a tight one is in [storage at size](storage-at-size.md#the-cleaners-policy-went-wrong-six-times).

Only `BulkQueue` runs in the simulator, which has no RocksDB. The tests of `storage` cover the others.

## The pace of compactions

It limited flushes and compactions to twice the intake, plus what they owed over 30 s, and to 24 MiB a second at least. It dated from universal compaction, whose bursts were the whole node.

| | with | without |
|---|---|---|
| Beyond memory, three nodes at 2,500 a second, quiet, in turns of 10 s: the median second's p99, ms | 25, 31, 25, 36 | 17, 24, 43, 22 |
| The longest transaction | 66, 60, 71, 71 | 37, 53, 183, 86 |
| In memory, three nodes at 12,000 a second, busy, in turns of 15 s: the median second's p99 | 31, 24, 30, 22, 21 | 28, 21, 21, 23, 18 |
| Writes throttled to 48 MiB a second, side by side: syncs of the log over 25 ms, of 12,000 | 26 | 28, 27 |

The 183 ms came with a garbage collection of 110 ms on all three nodes. In the second run one turn without it compacted 759 MB and had six syncs over 25 ms, the only ones of the run.
Compactions already have a low priority and sync every MiB, and one thread writes only 50 to 100 MB a second.

None of these had a merge of gigabytes on a slow disk, which is where a pace might still pay. It is in the history, before the commit "Delete the pacing of compactions".
