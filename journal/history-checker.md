# Checking histories without a search

**The problem.** One checker has to judge a simulated run in milliseconds and an hour of real load in bounded memory,
from nothing but what clients saw. Commits with an unknown outcome make that hard: each may have committed, at a
timestamp that nobody learned.

| option | why not |
|---|---|
| Infer dependency cycles from list-append values | The store hands out its timestamps, so the order needs no inferring. It would also miss a read that is consistent but not at its timestamp, and can't judge deletions or scans. |
| Settle every unknown outcome by its handle, then replay | The answer to a handle is itself under test, and asking rolls an undecided transaction back, which hides the sweeper's bugs. A crashed client has no handle. |
| Search over outcomes and timestamps | Exponential in the unknown commits that overlap. A run has thousands. |
| **Bounds** | Chosen. Only this one was built. |

**Why bounds are enough.** Under first-committer-wins, the committed writers of a key never overlap, so their starts
order the versions. Each writer then needs only "must it have committed" and an interval for its commit timestamp.
Every reply, read and neighbouring writer narrows the interval, and nothing widens it. A history is wrong when a writer
must have committed and its interval is empty, or when no writer can explain a read. A known commit is the same thing
with an interval of one, so there is one code path, and a handle that is settled an hour later is checked against what
reads had shown.

**What it gives up.** When a read could come from several writers that were never settled (two deletions, say), it is
accepted without choosing. That can miss a violation, and can't invent one.

**Memory.** A read is checked once every attempt that started earlier has ended. Behind that line, only each key's last
certain version is kept.

## Does the chaos run find anything?

The first version passed at once, which proved little. Its own counts showed what it wasn't reaching:

| gap | how it showed | change | after |
|---|---|---|---|
| Unknown outcomes | 1 and 3 in two runs of 150 s: a commit is in doubt for a few milliseconds, and faults rarely land there. | A client whose timeout is 10 ms, and a fault that silences connections at random. | 657 in 120 s |
| Reads that race the clean-up | 0 and 1 refusals as too old. The wrong guess was that reading 15 s back, with 5 s of retention, would be refused. Open snapshots hold the safe point, so a steady stream of old reads only kept it back. | Old reads come in short spells. | 107 in 120 s |
| Old disks | With the restart rule switched off (`--set trust-disk=1`), six restored disks in 150 s went unnoticed: the replica that had the commits was always there to win the election. | The fault cuts off one node, lets the rest commit, restores another's disk, and then lets only those two meet. | Caught as a lost commit (P1) within two restored disks |

Partitions are made by proxies that read each frame's sender. They never drop a frame from the middle of a connection,
since TCP can't: a connection that has lost one stays silent in that direction until healing closes it.

## Each promise's own tests, at 0.5.0

| promise | its own tests |
|---|---|
| P1 | `CrashTest`, `DiskFaultsTest`, `SegmentedLogTest`, `TransactionFaultsTest` |
| P2 | `ServingTest`, `StoreTest`, `SplitFaultsTest`, `TransactionFaultsTest`, `LeaseFaultsTest`, `EarlyTimestampFaultsTest` |
| P3 | `ServingTest`, `StoreTest`, `TransactionFaultsTest` |
| P4 | `LhTest`, `ServingTest`, `ControllerTest` |
| P5 | `LeaderFaultsTest`, `SplitFaultsTest` |
| P6 | `CrashTest`, `LeaderFaultsTest`, `OracleTest` |
| P7 | `RaftSimulationTest`, `DiskFaultsTest`, `LostMajorityFaultsTest`, `CrashTest` |
| Erasure | `ErasureTest` and `DeletedMeansGoneTest`, which search the files |
