# Seeds that failed, and why

**Group.** Work starved, or waited in a circle.

A seed is exact only on its commit, so each was traced there, and its case then scripted on the newest code.
None showed a loss. [Third forwards](last-forward-misses-leader.md) have a page of their own.

## Bugs

| seeds | commit | cause | test |
|---|---|---|---|
| 8015810 | c30eb61f | [A recovery listed a transaction of an excused primary.](recover-lists-excused-primary.md) | `CleanUpFaultsTest.aRecoveryListsNoTransactionThatAnExcusedPrimaryCanDecide` |
| 110605 | 2264f4c9 | [A machine died during a clean stop.](dead-leaver-holds-moves.md) | `StallFaultsTest.aMachineThatDiesDuringACleanStopHoldsUpNoMove` |
| 137499 | 2264f4c9 | [A node had half of a lost table.](half-fetched-table-never-ends.md) | `TablePagesTest.aTableWhoseOnlyHolderIsGoneGivesWayToAnOlderOne` |
| 136117 | 2264f4c9 | [Busy groups filled a disk's backlog.](congested-disk-starves-bucket.md) | `StallFaultsTest.aBusyBucketDoesNotKeepAnotherOffACongestedDisk` |
| 26985, 27422, 48265, 96626; 128783 | bebfdbd7; 2264f4c9 | [Snapshots waited in turn for a slow disk.](quorum-needs-slow-disk.md) **Partly open.** | `StallFaultsTest.smallBucketsShareTheSyncsOfASlowDisk` |
| 29133 | bebfdbd7 | A damaged leader sends no snapshot, and [dropped its slow donors' answers](slow-link-never-mends.md). | `StallFaultsTest.aLeaderIsMendedFromSlowDisks`, which fails on that commit |
| 6258, 15318, 15608, 16403, 96218 | bebfdbd7 | The control group [restarted while one replica became more](growth-needs-trust.md). | `ResizeFaultsTest.aPowerLossAsALoneNodeGrowsNeedsNoOperator` |
| 8058, 123189 | 2264f4c9 | A bucket waited under the restart rule, but [`status` overlooked its shared vote](trust-all-misses-shared-votes.md) and advised no trust. In 8058 a recovery waited for it. | The two cases after `DiagnosisTest.fourRestartedVotersWithTwoVotesWaitForTrust` |
| 15903; 90547 | bebfdbd7; 2264f4c9 | [A jump of the clocks ended a feed.](clock-jump-ends-feed.md) | `FeedFaultsTest.clocksThatJumpEndNone` |
| 19486 | d785ebff | The fences of 1,778 buckets kept a `backlog-bytes` of 1,232 full. Hand-overs were ordered and given up for 1,738 s. Without that limit, all ended within 20 s. **Open.** | `StallFaultsTest.leadersComeToRestBesideCongestedDisks` |
| 5990 | a12c4880 | An old disk took 150 s to catch up on 262 buckets. With one snapshot at a time, a leader began one in each heartbeat, though each took milliseconds. On later code the seed takes another course. **Open.** | `ManySmallBucketsTest.anEmptiedNodeGetsOneSnapshotAfterAnother` |
| 25746; 8008031 | bebfdbd7; c30eb61f | [Scans paged through notifications](scan-pages-through-notifications.md) for 100 and 175 s. Given that time, 8008031 then needs 500 s to copy its history in parts of 159 bytes. **Open.** | `ShelfFaultsTest.notificationsCostAScanNoPages` |
| 1000000005015; 1000000000043 | a9fcb447; a5ace358 | A standby [could not follow a busy row](first-copy-stays-in-one-row.md). **Open.** | `BusyRowStandbyTest` |
| 1750000000009; 1750007000917 | 91be7611; ee9e101f | Rows rotted on a standby's node. One other replica was behind, and the third was cut off until the disaster took both. A standby [does not fetch such keys from its source](recovered-standby-drops-sound-copy.md). **Open.** | `RecoveredStandbyTest.itFetchesFromItsSourceWhatNeitherHas` |
| 20082 | 66c4da34 | [`status` overlooked that a disk which hangs was also empty.](advice-overlooks-empty-hung-disk.md) Fixed in 0.8.0. | `WaitAdviceTest.soDoesWhatItSaysOfAHungDiskThatIsEmptyToo` |

## Mistakes of the simulator

[The changes](../changed-tests.md#with-the-tracing-of-old-seeds) were made to its checks and models.

| seeds | commit | cause |
|---|---|---|
| 2935, 4165 and others | d785ebff | A crash took the verdict on an old copy, which was rightly caught again. `AccusationsTest` has the case. |
| 6261; 9101699 | d785ebff; 3d31decd | The simulated log took a flipped bit in its only batch for a torn write. `AccusationsTest` has that too. |
| 4494 | d785ebff | Its order for a rewind had no stamp, so an echo was granted after the refusal. See `OrderFaultsTest.anOrderThatWasRefusedStaysRefused`. |
| 19921 | d785ebff | The check of losses missed the pages of a recovery's list that only new nodes were sent. |
| 137877 | 2264f4c9 | A new bucket's first election was a tie. It had no leader to lose. |
| 36705, 97169 | bebfdbd7 | Beside a lost bucket, a job made three calls that each waited for 30 s. The wait is still 60 s, so that can recur. |
| 6227 | a12c4880 | An emptied node logged a table from another of its loops before its first tick, and stopped. Its folder so got no id, and was taken for an old copy. A simulated node now ticks before it reads a frame, as a real one does. `OldCopiesTest.aNewDiskThatCrashesAsItJoinsIsNoOldCopy` has the case. |
| 103306 | 631a9c6c | Its observers could be defined only as the faults ended, and their first worker was due over 120 s later. That wait now begins when the first worker has come. No scripted test has it, only `failed-seeds.txt`. |
| 457 | 91be7611 | One leader owed a dozen snapshots, sent one at a time, and read and sent them in pieces of 125 bytes. Two of them took 11 and 9 s just for the check of their rows, which keeps the turn. The run was never stuck: with a longer wait for rest it passes, in 162 s. The wait is still 60 s, so that can recur. |
| 1000007000890 | ee9e101f | The disaster spared one node, whose log already had a flipped bit. So nothing was left to recover from. Such a node no longer counts as spared. |
| 1750007000749 | ee9e101f | A lock was rolled forward 15 s late, and notified an observer that had been defined after the standby's snapshot. The check wanted that notification on a standby without the observer. |
| 15916 | d785ebff | The audit of 1,909 buckets outlasted the run's limit on snapshots, 25 times. |
| 11026 | bebfdbd7 | Probably the same, with 3,662 buckets and a limit of 24 s. Its replay was given up after half an hour. |
| 11026 | a12c4880 | The simulator's own scan took 4,047 buckets one after another, and needed 70 s of the 60 that a client may wait. A real client reads 16 stretches side by side. Now the simulator's scans and its mirror do so too, which `ManySmallBucketsTest` shows for scans. The seed's replay with both was given up after six minutes on crowded cores, so it has not been seen to pass. |

## `SlowClusterFaultsTest` on other seeds

`aClusterGetsOverADeadNodeAndAPowerLoss` passes on 30 seeds for each kind of slowness. Its conflict matches [a bug that has been fixed](conflict-with-a-finished-transaction.md).

`aSweepEnds` misses its 60 s on 4 seeds of 60, each time with all keys swept. In the one that was traced, the control group was handed over just then, which takes 15 s on those disks. The test is unchanged.
Callers' timeouts [do not grow on slow disks](../slow-pace.md).
