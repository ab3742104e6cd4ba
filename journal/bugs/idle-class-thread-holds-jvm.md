# A compaction's listener held the whole JVM for a quarter of a second

**Group.** A library or the system did something unexpected.

**Found by** a model, in a review of 0.6.0.

**How it showed.** With forced compactions on one core beside a busy process, every thread of a node waited up to 288 ms for a safepoint.

**Cause.** [`SpareCores`](../spare-cores.md) puts RocksDB's threads in Linux's idle class, on the rule that they run no Java. `ManifestCopy` came later, and was a Java listener, which RocksDB calls on those threads.
One that lost its core inside the JVM could not reach the safepoint.

**Options.** The listener exists so that the manifest's copy has a compaction's record before its old tables go. Only the last option was built.

| option | verdict |
|---|---|
| Copy on the timer alone | For up to 200 ms the copy names deleted tables. That trades a stall for a loss. |
| Drop the idle class | It took p99 from 199 to 39 ms beside compactions. |
| Turn deletions off, and on for a moment after each copy | A compaction can end in that moment. Space also returns late on a tight disk. |
| Always hold an iterator, and renew it after each copy | The same delay of space, and it pins memtables. |
| **The job waits in the C library while an ordinary thread copies** | The order of events stays exactly as it was. |

**Fix.** RocksDB's C interface takes any function as a listener, and gives it a chosen first argument. So `sem_wait` and `sem_post` are listeners themselves (`Deputy`).
The first sketch had two semaphores. But with two jobs, one could take the other's answer, for a copy that began before its own record. A third lets one job ask at a time.

The sibling is `FailedJobs`, whose listener must change the error that it is given, and so stays on RocksDB's thread. A deputy first takes all those threads out of the idle class, for at least 3 s. No test shows that part.

**Measured.** The longest wait for a safepoint in 25 s of forced compactions, on one core beside a process that was busy for 300 ms at a time, in turn, on a crowded machine:

| | ms |
|---|---|
| 0.6.0 | 288, 283, 264 |
| Now | 0.7, 1.1, 7.0 |

Whether this caused 0.6.0's higher p99.9 was not measured.

**Test.** `ManifestCopyTest.noThreadOfRocksDbEntersTheJvmForIt` counted 40 entries in 40 compactions on 0.6.0. `itHasACompactionBeforeAnyOldTableGoes` is unchanged. It fails if a release of RocksDB reorders its listener's functions.

**Cost.** Two sleeping threads for each loop, and two wake-ups for a compaction.
