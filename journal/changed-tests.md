# Fault tests that were changed for 0.3.0

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict. A reviewer who had written none of the code
went through every changed test and the simulator's own changes. One replacement is looser than what it replaced.

| test | change | was the old one wrong? | as strict? |
|---|---|---|---|
| `TightDiskTest`, overwrites | It is now two tests. With compactions that keep up, the reserve stays free, as before. With bursts of a fifth of the data, the disk must not fill. | Yes: it depended on the machine's speed, and asked for more than the design gives. A compaction may take all but two stages of the free space. On busy cores, bursts took some of the reserve in 6 runs of 36, down to 1.8 MiB of 3.9. At the slower pace, 36 runs left 8.3 MiB or more. | **No**, for bursts. To keep compactions out of the reserve was not tried. |
| `TightDiskTest`, deletions | It measures the least free space only once an abandoned compaction's tables are gone. | Yes: the test decides how far that compaction gets. | Yes for the old case. The new one does not cover the abandoning itself. |
| The wait for rest, in long runs | Beyond 60 s it goes on while a snapshot is being sent, up to twice the run's length. | Yes: three copies of 27 s each can't fit. | Yes. Its first replacement gave the time whether or not anything moved, and was replaced in turn. |
| The wait for rest, in large files | It counts the buckets as the file grows. | Yes. | Yes: the same time for each bucket. |
| The snapshot limit, in large files | At least 20 s. | Yes: "too old" was the right answer to an audit of 6 s. | Yes. Small files still draw short limits. |
| The same, in long runs with observers | At least 20 s. | Yes, as a test of answers. But the audit was slow because a hold of deletions keeps the observers' deleted notices, which is a cost of the product. | Yes. |
| The observers' check | It first waits two ticks, and for the rows to be written. | Yes: it judged rows that lagged behind the commits. | Yes, but for a run that commits within that wait. |
| `bin/upgrade-test` from 0.1.0 | It stops the refused old node itself. | Yes: that release can't understand a refusal. | Yes. Later releases must still exit. |
| The wait for observers | More time while the backlog halves. | Yes. | Yes: a stuck key or lock fails as before. |
| `LossCheck` | It asks the nodes whether clean-up has begun. | Yes: the operator's table lags. | Stricter: one wrong clock, or a rollback that was not in doubt, no longer excuses a loss. |
| `HoldingBackTest` | Frames keep their order. | Yes. Of 90 samples with reordering, two were a tenth low, and one of them came many seconds after any fault. | Yes: the same limits, and TCP keeps order too. |
| `FailoverTest`, a silent node | A new test's side limit went from 1,000 to 1,500 ms. | Yes: 1,500 is the target for a silent machine. It still fails at 1,000. | Yes, for what it tests, which is the count of hand-overs. |
| `BackupTest`, `RestoreTest` | The work is held until the fault has struck. Timeouts for live nodes are longer. | Yes: the fault could miss. | Yes. The bound of 30 s still tells the client's timeout from the nodes'. |
| `StartDelayTest` | It checks the growth, and not the level. | Yes, for the new control law. | Yes, with two more cases. |
| `ObserversTest` | It lost its lines about a row that is gone. | It was outdated. | Yes. |
| `SlowNodesTest`, `HeadroomTest`, the shed recovery | Shorter waits, and a wider flood. | They were too lenient. | Stricter. |

The other changes add cases or faults, or follow a changed interface. Two of them alter a workload: the scale simulation's stores now share a processor that is
four times as fast, and a disaster takes all of a group's replicas twice as often.

The split of `TightDiskTest` was checked by somebody who did not write it. It is weaker for bursts, and no promise of the manual is dropped: the reserve is where a disk counts as full and
writers are refused, not a bound on compactions. Both tests still demand that the disk never fills.

So were two later changes. The simulated follower of changes now waits 30 s in runs with a restore, and not 10. That is looser, but it is every other client's limit, and a closed
cluster is meant to be unavailable. `bin/upgrade-test` no longer expects a 0.1.0 node that is turned away to exit, which that release never could; this one was not checked by a second reader.

## The tight disk's case in mid-compaction

It timed out once. The test takes the room while a compaction runs, and tried again on the same rows when it had missed one. We first thought that the tries made the disk tighter and the run only
slow, and began each try on new rows: 16 runs of 16 then passed in 7 to 12 s. A second reader ran the old form with no time limit, and showed that this reason was wrong. All three runs that needed six or
seven tries never ended. The tries had left one table of 64 MB, and about 30 MB were free, so deletions stopped freeing space. That is [the known limit](tight-disk.md#limits), that a table
could not be rewritten with less room than its size. That form was weaker: it never reached that state, and was skipped after six misses.
Since 0.4.0 the test holds the compaction, so it has no tries and no skip. A spare file keeps the room for the largest table, and `deletionsMakeRoomWhereTheLargestTableDoesNotFit` must pass.

## For the fixes of 0.4.0

A model that had not made the change read each of these.

| test | change | verdict |
|---|---|---|
| `SegmentedLogTest`, `DataFolderTest` | A flipped bit in the last batch is damage. A torn write leaves the earlier mark. | Stricter. |
| `StartTest` | A port or folder in use exits 3, not 2. | As strict. |
| `ObserverFaultsTest`, `CombinerFaultsTest`, `ObserverCheck`, `LossCheck`, `Observing` | They know the shelf's rows. | None is materially weaker. |
| `ShelfFaultsTest.listed` | It forgives a notice that is repeated where two pages meet, as the client does. | Slightly looser, and justified. |
| `RecoveryFaultsTest.bucketsFollowTheRebuiltTable...` | It demanded an observer's loss, and was changed to demand that it is kept. | Weaker: it no longer caught the plant `recovery-repeats-observer-version`. The old demand is back, for a plan that misses those replicas, and fails with that plant. |
| `ChainTest`, `RecoveryFaultsTest` (later changes) | They follow new interfaces, and assert more. | Stricter. |
| `LogFuzzTest`, `LogBenchmark`, `TightDiskTest`, `ArchitectureTest` | They follow new interfaces. | As strict. |
| `Mirror` | It reuses two names for its holds. | Narrower: it placed no hold below feature level 4. It does again, under a new name each time. |
| `IdentityTest.aNodeThatStopsAfterItsPledge...` | The node stops after the pledge that binds. | Narrower. The stop after its first answer is back as a test of its own, in which `init` is repeated. |
| `GenerationFaultsTest.anEmptyFolderJoins...` | `lastMember` is 4, not 3. | Narrower, but two new tests cover 3. |
| `HoldingBackTest`, a flooded node | The start delay is the mean of 30 samples, and not one sample. The queue is checked at all 30. | As strict: the limits are the same, and one sample of a delay that swings depended on its phase. Stricter for the queue. |
| `ForgottenOrdersFaultsTest`, finished sweeps | It demanded that deleted keys come back and are reported. Now they must stay away, and a rewind is the sweep that is reported. | Stricter. |
| `ShelfFaultsTest`, a snapshot during a drop | It demanded all of the backlog or none. Now a backup must leave that observer out. | Stricter for backups, which the bug was about. **Weaker** for `pending(snapshot)`: the test now expects part of a dropped observer's backlog there, which was [not fixed](bugs/snapshot-during-drop.md). |
| `LostNodesIssuesTest`, a hold from before a recovery | The refusal is an exception with its text, and a newer hold must be granted. | Stricter. |
| `OracleTest` | A snapshot at a timestamp waits until it has been reported. | Stricter. |
| `HoldsTest`, `BackfillTest`, `AnswerFlowTest`, `ChainTest` | They follow new interfaces. | As strict. |
| `Mirror`, `IdentityTest` | The cases that are called narrower above are back. | As strict as in 0.3.0, and stricter at feature level 4. |
| `SweepFaultsTest`, a rewind beside a rebuilt bucket; `BadDiskTest`; `NumbersAndClocksTest`; `ObserverBackupTest` | They lost their marks, and demand more. | Stricter. |
| `known-issues/limits/large-values-time-out.sh` | Each writer has a store of its own. | Another case, which is still open. The old one, with a shared store, was fixed. `LargeCommitsTest` guards its order of commits, but no test runs that load on real processes. |
| The worker of `chaos` | A snapshot lingers for up to 9 s and not 6, and may not be too old. | Stricter. |
| `KeyHistory`, `MemoryRows`, `ObserverCheck`, `SweepCheck`, `Recorded` | The model follows the real rows, under one contract test. Tallies are left to `SweepCheck`. | Stricter. |
| `OrderFaultsTest`, orders that timed out | Unchanged, but an order's new deadline now refuses them first. | They had become weaker: none noticed a late order that follows a later one about the same thing. A new case does, with the plant `order-follows-later-one`. |
| `FindingsTest` | Two tests of open bugs are gone, since the list now has pages. `LongRecoveryListTest` demands the same of a whole recovery. | As strict. |
| `LostNodesIssuesTest`, `HotRowsTest`, `LinkFaultsTest`, `LossCheck` (the list's pages), `ValueCleanerTest` | They lost marks, gained cases or follow new interfaces. A node with dead addresses must now end, and say why. | As strict, or stricter. |
| `HeadroomTest`, a saturated machine | It failed at 0.909 against 0.9 after an unrelated message changed the run's course. It judged one window of 2 s. In eight other worlds, such windows passed 0.9 in 3 of 40 cases, both before and after. Now one window of the first 12 s must be below 0.9, and so must the next 10 s as a whole. | **Weaker** in how soon relief must come: see [below](#a-second-reading). It fails if no leaders are taken off an overloaded node. |
| `TightDiskTest`, deletions | The compaction is held until the node abandons it, so the retries and the skip are gone. The room is taken only once the node has its spare file, which counts as used. | Stricter: no skip, and the largest table's case must pass with the disk never full. A disk that was too tight from the start for the spare file is not among these cases. |
| `LostSweepsFaultsTest`, `StuckRunsTest`, `test_hangs.py` | They gained cases. | Stricter. |

## A second reading

Another model, which had written none of the code, read these against 90e707d2.

| test | verdict |
|---|---|
| `HeadroomTest`, a saturated machine | **Weaker** in time, and its timing was changed after it failed. The windows of 2 s were 1.08, 0.90, 0.92, 0.90, 0.86, 0.91, 0.85, 0.74, 0.68, 0.68 and 0.70. So the node stays near the limit until about 14 s, and the old window was a matter of luck. But the best of six windows is an easier demand than one, and the mean after them would pass a node that is saturated again from 12 to 18 s. It is stricter only in that relief must last. The mean from 8 to 14 s, around the old window, would keep the old demand: it is 0.87 here, and was not tried in other worlds. |
| `LostNodesIssuesTest`, a new node with dead addresses | As strict. It must end with the error that names `--join`, where any end or a join would do. The simulator starts it again, as a supervisor would, so whether it is up says nothing. |
| `LossCheck` | Stricter. It also judges scans, runs after a clean-up and runs with emptied disks. Its excuses for obsolete versions and swept keys are for runs that it used to leave out. It no longer judges a client's write of a shelf's page: with that check put back, 1,000 seeds passed, and none had such a write. |
| `Simulation` | Stricter. It adds an audit, and still waits for rest before it, so the audit can't resolve a forgotten lock. The run is longer, so a clean-up may keep a few more runs from the observers' check. That was not measured. |
| `TightDiskTest` | Stricter in having no skip, and in demanding the largest table's case. The free room is the same, but the node now has its spare file besides, and the test waits for that. No case takes the room before then. The wait of 8 s, which only ended the expected failure, gave way to the class's 90 s. |
| `FindingsTest`, `LongRecoveryListTest` | As strict at feature level 4: 1.2 MB of locked keys exceed the old room of 1 MiB, each must be named, and no message may exceed two pages. **Narrower** below that level, where the list still travels in one message. Both bugs remain there, and neither is expected to fail in any test. |

Both of the second reader's findings were acted on. `HeadroomTest` now demands what it proposed: a mean below 0.9 from 8 to 14 s, and again over the next 10 s.
`FindingsTest` has its two expected failures back, for the list below feature level 4.

## The last fixes of 0.4.0

A model that had written none of them read the changes since 5723ccc1, and two older ones. Three tests that it added bring back demands that had been dropped.

| test | change | verdict |
|---|---|---|
| `HeadroomTest`, a saturated machine | The mean from 8 to 14 s, and over the next 10 s. | **Weaker** than the window from 10 to 12 s, and stricter in that relief must last. The old form still fails, at 0.909, and is back as a known issue. Another course of the run may make it pass. |
| `SweepFaultsTest` since 0.3.0 | Its helpers moved to `SweepScript`. | As strict: no case or check was removed. |
| `FullDiskTest.flushesGoOnWhereACompactionWouldNotFit` | Less room and smaller tables, so that no compaction may begin. | Stricter for its state, which the old one missed. **Narrower**: no compaction ran beside the flushes. The old workload is back as `flushesGoOnBesideCompactionsThatHaveLittleRoom`, and passes. It does not demand a pending compaction, since they shrink until they fit. |
| `DiskLoss`, `Advice` | The operator now trusts disks beside an emptied one, where `status` says so. | **Weaker**: such runs had to heal unaided. It is the cost of [a fix](bugs/former-voters-revive-group.md), and `threeNodesServeAfterAPowerLossThatEmptiesOneDisk` now keeps the old demand as a known issue. See below. |
| `Nemesis` of `chaos` | Below five nodes, it gives that trust too, and waits for the refill. | **Weaker** in the same way. The next round's faults also no longer meet that refill. Unchanged from five nodes on. |
| `Disaster`, `DiskLoss` after a destruction | They trust only the disks that `status` names, and not all. | Stricter. |
| `Worker.judge` | Without faults, a client may time out if every node that it could know of is gone. | Looser, and justified: no client could do better. One such node that is left, or any frame since a new one was added, ends the excuse. |
| The simulator's `Nemesis`, `MemoryRows` | A full disk also skips long checkpoints. | Stricter. |
| `DiskIssuesTest`, `ReserveTest`, `LinkFaultsTest` | Cases lost their marks, and two moved unchanged. | As strict, or stricter. |
| `ErasureTest` | Two cases lost their marks. What remains of each bug is expected to fail. | Stricter. |
| `HotRowsTest`, dead holders | A turn ends within 1.2 s, and not 11.5 or 4.5 s. | Stricter. The old lower bound protected a slow holder, and the cases of renewal now do. |
| `ShelfFaultsTest`, a snapshot during a drop | It wanted all or none of the backlog, and now wants a refusal. | As strict in the engine, and snapshots before and after must not be refused. No test sees the public `pending` pass the refusal on. |
| `ShelfFaultsTest`, an abandoned restore | It lost its mark, and loads a row too. | Stricter. |
| `FindingsTest` | Deleted with the code that cut a list. | `LongRecoveryListTest` demands more at feature level 3: a whole list. One over 4 MiB now waits for the upgrade, and says so. The old bound of 2 MiB is gone. |
| `LostSweepsFaultsTest`, a stopped deletion | It stops the deletion by its newest round. | As strict: the same keys must stay. |
| `TightDiskTest`, `DeletedMeansGoneTest`, `SpoiledFilesTest`, `RowsModelTest`, `LongCheckpointTest`, `FakeS3`, `Scale`, `Script` | They gained cases or options. | The old cases are unchanged. |
| Four plants | They follow the code. | They plant the same bugs. They were read, and not run. |
| Six scripts of known issues | Deleted for tests in the simulator and of the rows. | Those demand as much of each cause, but are **narrower**: no test runs these loads on real processes. Each script was run once more on 4fd461b7, and passed. |

The scripts were `checkpoint-wedges-full-disk`, `slow-copy-stops-clean-up`, `large-values-time-out` (305 commits, no failure), `dead-worker-keeps-long-turn` (1.1 s),
`slow-function-on-many-hot-keys` and `slow-functions-starve-the-oldest` (two runs at most).

The reader tried a stricter operator, who gives no trust for one bad disk while the table lists five replicas of the control group. On 4fd461b7, seeds 412 and 14029 then hung, and no other of the first 1,000.
In both, drains had been ordered, and `status` gave the advice that it has only for fewer than five voters. So the table is no measure of that, and the change was not kept. It does show that a cluster of five or more nodes
can need `node trust` for one bad disk. Why the group had fewer voters was not traced.

Model testers who had not written them read the changes since 411215b8.

| test | change | verdict |
|---|---|---|
| `RecoveryFaultsTest`, a crash at every stage with the control group lost | The operator gives the trust that `status` advises. | **Weaker**: it had to go on unaided, and would miss needless advice. It is the cost of [a fix](bugs/old-disk-of-sole-voter.md). The assertions are unchanged. |
| `FullHeapTest`, a rebuilt bucket | It trusts the restarted disk. | Weaker in the same way. The assertions are unchanged. |
| `LongReadsTest` | Commits wait in place of rollbacks, which no longer do. | The same bounds. |
| `LargeValuesTest`, `test_calls.py` | They gained cases and a fixture. | As strict. |
| `LostSweepsFaultsTest` | One case lost its mark. Its restores are of the cluster's own backups. | As strict. `DeletionsTest` has other clusters' backups. |
| `ThreadPriorityTest` | It runs alone. It had once counted a fifth thread of RocksDB's name, probably another test's. | As strict. |
| `test_faults.py` | It gained checks. | As strict. |
| `OldRestoreTest` | Its jobs have a phase, and one case is new. | As strict for the states that can occur. |
| `LostSweepsFaultsTest`, a backup during a deletion | It lost its mark, as did the case of an old deletion. It refills from a scan with commits, as a backup now does, and no longer from made-up entries. | Stricter: it also has keys that are written again, and one outside the prefix. |

Others read the changes since 4dba787b.

| test | change | verdict |
|---|---|---|
| `FullDiskTest` | It takes the last bytes only once the node [gives none back](bugs/full-disk-test-gets-room-back.md). | As strict. |
| `CompactorTest` | The compaction is held until it is cancelled. | As strict. It still fails if closing cancels nothing. |
| `ObserversCommandTest`, `StuckRunsTest` | They wait for the failure, and for timestamps, and not for a time. | As strict. |
| `RecoverCommandTest` | Under load, a new process had probably used up its timeout of 2 s. The message is now checked in the test's own process. | The reader found it weaker, since the exit code and the form of the error went unchecked. That check is back, in a second call. |
| `OperatorCommandsTest` | It writes while `top` runs, which under load had begun after the nodes had forgotten the write. | Slightly **weaker**: a single write need not show. |
| `LostSweepsFaultsTest`, `RewoundAdditionsTest`, `BackfillCountTest` | Four cases lost their marks. | As strict, or stricter. |
| `SlowPagesTest`, `FeedTurnsTest` | Their helpers changed. | As strict. |
| `IncrementalBackupTest`, a refill | It checks the exact count. | Stricter. |
| The plant `restore-submitted-twice` | It follows the code. | The same bug. |
| `test_turns.py` | It expects fewer conflicts, since the allowance grows faster. | Stricter. |

## For 0.5.0

A model that had written none of them read the changes from b658f7cd to 297634f3. It read the differences, and did not run the old forms.

| test | change | verdict |
|---|---|---|
| `HeadroomTest`, relief within ten seconds | The expected failure takes up to 20 runs, and needs only one to miss. | The limit and the load are the same, so a fix must do more than before. As an expected failure it is easier to satisfy, and does not say how many runs miss. |
| `OvertakenSweepTest` | It lost its mark, and has one timeout of 2 s. | As strict about retries that never end. **Weaker** about how soon: the stand-in gives way after 30 s, where it did 1 s after the timeout. Any other cause of "unavailable" passes too. |
| `CommitTest`, `RerunTest`, `LinksTest`, `LargeCommitsTest`, `BusyNodesTest` | They follow today's commit, whose timestamp is asked for beside the prewrites. | As strict: each still names every message, but for requests for room, which the script answers unseen. In the test of a large commit, the first rollback's key is no longer checked. |
| `WholeOrNothingTest`, imported additions | It demanded a refusal while workers run. Now they may run, and must fold nothing before `--finish`. | Stricter: the same sum, with workers that start early and late, and the listener is checked too. |
| `SegmentedLogTest` | One bit in every batch must cost nothing. Two bits in any batch must be damage. | Stricter for one bit. The damage is now at fixed offsets, and not random ones. |
| `SpoiledFilesTest` | A hole counts as a right outcome for tables and value files. The last batch loses 4 KiB, and not a bit. | As strict: no answer may be wrong, and other files may give no hole. |
| `DataFolderTest` | Holes count as noticed. Two tests delete the parity first, so that they still reach their case. | As strict, but **narrower** for a retired value file: it is cut to 5,000 bytes and not by one, and the loss need show only at a read. The old log's case is stricter. |
| `ErasureTest` | Two cases lost their marks. Late erasure is now shown on a full disk, since it is no longer late with room. | Stricter. |
| `Nemesis` of `chaos` | Three more faults. Nothing comes on top of two damaged nodes, and a scrub follows each flip. | The older faults are unchanged, but each gets fewer rounds. The exception was made for [a loss](bugs/snapshot-replaces-last-sound-copy.md) that it had found, and outlived its first fix. So `chaos` can't find [what was left of it](bugs/offer-clears-last-sound-copy.md). |
| `MendFaultsTest`, `MemoryRows` | New. | Every scripted case scrubbed the rot at once, and the seeds rot a key on one disk only. That hid the same loss. |
| `DiskFaultsTest`, `DiskLoss` | Damaged rows no longer empty a node, so that case went to `MendFaultsTest`. | As strict. `Health` now demands that no damage is left. |
| `SweepCheck` | It checks the count of every ended sweep, and allows a short one that says so. | Stricter. |
| `RaftSimulation` | A quarter of the seeds have a straggler. | Stricter. |
| `ShelfFaultsTest`, `LostSweepsFaultsTest`, `OrderFaultsTest`, `SweepCountFaultsTest`, `S3FaultsTest`, `ReserveTest` | They lost marks and gained cases. | Stricter. |
| `TableRules` | One node in ten may lack a change that is 2 s old. | **Looser**, as the rule now is. `LateTableTest` checks that such a node causes no third forward. |
| `TableCrowdTest`, room within the tick | It runs without relays. | As strict: it needs all nodes to report to one. |
| `LateRelayTest`, `HeadroomTest` | Each lost a known issue's mark. | Stricter. |
| `SeedsTest` | The new counter `forwards_withheld` need not be reached. | As before for all older paths. Only 2 of 1,200 seeds reach it. |
| `Scenario` | A fifth of the seeds have relays for nodes, so every seed takes another course. | Stricter. |
| `ServingTest` | It waits for the log's line. | As strict: the log is now written by another thread. |
| `OldNodesTest`, `OldReleaseTest`, `FormerMembersFaultsTest`, `BackfillTest` and others | Cases that needed a node older than 0.4.0 are gone. | Justified. But no test is left in which an order that an older node passes on waits for its level, or a client asks again while a node has yet to hear of a level. |
| `damaged-outlives-erasure.sh`, `last-byte-keeps-damaged.sh`, `early-worker-loses-additions.sh` | Deleted for `DamagedDataWatchTest`, `ReserveTest` and `WholeOrNothingTest`. | **Narrower**: no test fills a real disk beside `damaged/`. |
| `MendFaultsTest`, `MemoryRows` | A replica that is behind now mends a value. So two cases read the key back where they wrote it again, and the one that waits damages a stretch. A version that has lost only its value still shows its outcome. | Stricter cases. The model is milder there, as real tables are: `DamagedRowsTest` checks that. |
| `SegmentedLogTest` (two cases), `DataFolderTest.anOldLogBesideNewRowsIsDamage` | They are about marks, so their batches are now large: a small one comes back from its copy. | As strict. New cases tear and lose small batches. |
| `LoopsFaultsTest.noReplicaMovesBetweenTheLoopsOfAProcess`, `Cluster.checkVoters` | Such moves are now made, so the case demands them. Voters that share a vote count as one. | As strict: no process may have two votes, and a new case kills one in the middle of a move. |

## For benching

Their verdicts are in the next section.

| test | change | why |
|---|---|---|
| `OperatorCommandsTest` | Its wait for `node trust` now follows two kills at once, where they were seconds apart. Before that it restarts a node beside a benched one, and ends a bench. | The old order no longer waits. |
| `RaftSimulationTest`, the simulator's seeds | Half of the Raft runs bench, and there is a fault `ABSENCE`. So each seed's run is another one. | More faults, with the same checks. |
| `LostNodesIssuesTest` | One known issue has a narrower name. | Its restart comes 5 s into a silence, before any bench. |

## The second reading for 0.5.0

A model that had written none of them read the changes from 297634f3 to e0e1097b. It read the differences, and did not run the old forms. Tests that only follow a new signature are left out.

| test | verdict |
|---|---|
| `TableRules` | **Looser**, as the rule is. It is also a little looser than the rule: its tenth is of all nodes and not of the live ones, and it allows 2 s on slow links too. That a late node forwards nothing is now checked by `LateTableTest` alone, with one late node that hears its peers. |
| `Advice`, the simulated operator | **Milder.** When it ends a bench it trusts every node in reach, where `node trust --all` trusts only those that a group waits for. So seeds can't show that the command trusts too few. `OperatorCommandsTest` and [the fleet's check](independent-check-0.5.0.md) run the real command. |
| `SeedsTest` | As strict for older paths. |
| `OperatorCommandsTest`, `LostNodesIssuesTest` | As strict: the wait and its message are still demanded, in the order of faults that still causes them. |
| `SuccessiveOldDisksTest`, `SimulatedReplica` | As strict. Helpers moved to `GroupScript`. Only half of `RaftSimulationTest`'s runs are now without benches. |
| `SegmentedLogTest`, `DataFolderTest` | As strict for large batches, and stricter for torn small ones. The case of a failed sync no longer has a small batch. |
| `MendFaultsTest` | As strict: the case that waits has wider damage, because the narrow one is now mended. |
| `FlushPolicyTest` | Stricter: the gap is four round trips, as designed, and it must end with the load. |
| `HeadroomTest`, `LateRelayTest`, `CoordinatorFaultsTest`, `FullHeapTest` | Stricter, or the same with a file's new form. |
| `TableCrowdTest`, `PagerTest`, `ListingTest`, `RocksRowsTest`, `PlannedChangesTest` | As strict. |
| `Health`, `Cluster`, `DiskLoss`, `Disaster`, `Operator` | Stricter: they count processes and not loops, and no process may have two replicas or votes. That last check is off once a recovery has begun, since ids are given out again. |
| `Nemesis` of `chaos` | One more fault. The older ones are unchanged, but each gets fewer rounds. |
| `checker` | Unchanged. |

The reader itself changed two checks, and nobody else has judged that. `Cluster.checkVoters` now knows of a recovery from the frame too, and not only from its own table, which may be late.
`FeedReader` takes a refusal for the end of its feed, as it meant to, and only in runs with a recovery or a restore.

## After that reading

No second reader has judged these.

| test | change |
|---|---|
| `LoopsTest` | A new folder's default is one loop for each eight cores. |
| `FeedTest` | Its readers give `--ack` and `--part 1/1`, since nothing is acknowledged unasked any more. |

## The failed seeds have another workload

All seeds now also draw serializable transactions, ranges, a queue and pages. Those that are 3 mod 5, which 22 of the 85 in `failed-seeds.txt` are, also change the number of replicas. A model that wrote none of that judged it.

**They don't keep their old workload, since those that it tried had lost their bugs already.** It took three fixes back, one at a time, on 8db31372 and on d449778c. Seeds 5979, 9612, 7848, 1159 and 33248 passed on both,
although the first three had failed only hours before 8db31372. Any change in timing gives a seed another course. Four more fixes could not be taken back by their patches, and the older seeds were not tried.
So the file is 85 more seeds, and only a scripted test guards a bug.

| seeds | what guards their bug |
|---|---|
| 5979, 9612, 168268, 20520, 1499, 10488 | The tests that came with the fixes, in `PaceTest`, `DiagnosisTest`, `TableCrowdTest`, `LossesTest` and `RestoreFaultsTest` |
| 1159, 33248 | New: `SplitFaultsTest.theTableLearnsOfAChildThatCannotCommitUntilItDoes`, which fails without the fix |
| 1973, 2367 | New: core's `PeersTest`, which fails without the fix |
| 3023 | The rule that made it wait is gone, since siblings share a vote. |
| 7848 | Nothing. It was a false alarm of the simulator's own check. |
| 6185, 42333 | No test came with the fix, and none was written now. |

## A second reader of the next two sections

The same model compared each test with its form at 8db31372.

| test | verdict |
|---|---|
| `RocksRowsTest` | As strict. Keys that a listing does not want make no span, so only the tombstones' removal can take it from over 10 times a clean listing's time to under 3. |
| `LoopsTest`, `LostEngineTest`, the sweeps' writer, `bin/power-loss`, `SlowNodesTest`, `HoldingBackTest`, `AskingForPermitsTest` | As strict, or stricter. |
| `PermitsTest`, `CoordinatorFaultsTest` | The limits on rates are the same. The least share in `PermitsTest` is 32 where the least permits were 64, which its entry leaves out. |
| `SharesTest` | **Covers less.** `PermitLineTest` also showed that a burst at a node at rest is bounded, and that a peer's queue lowers the limit. Neither case has a successor here. |
| `FlushPolicyTest`, not listed before | Its gathered answers have moved to `OutboxTest`. Their longest wait is now a third of a heartbeat, where it was 1.5 ms. |
| `ThriftTest`, not listed before | Its spaced syncs have moved to `CadenceTest`, **but for one case:** neither shows that urgent work syncs at once. `NodeLoop.maySync` still does that. |

## A folder's loops start with less memory

`LoopsTest.aFolderGetsMoreLoopsAndNeverFewer` expected the refusal that [was the bug](bugs/loops-refuse-less-memory.md). It now expects it for a further loop, and reads all keys from two loops in 512 MiB.

## Checks that began or passed too soon

The simulator now waits for the sweeps' own writer before it checks observers. About one seed in 600 [had failed](loops.md) for a late write. `bin/power-loss` now fails if the crawl's audit did not finish.

`LostEngineTest` hung once, and left no trace. One of its cases pauses a node and then waits for good until a commit blocks. But `LocalCluster.pause` returned once the signal was sent, and on a busy machine the node can
serve that commit first. It now waits until the node has stopped. That this was the hang is a guess: 17 runs of the whole class before the change all passed.

Listings now jump over recent deletions, so that of `RocksRowsTest.theTombstonesOfAQueueRowGoSoonAfterTheSafePoint` no longer wants the deleted keys. It passes their tombstones as before, with the same limits.

[Shares](shares.md) replaced the start delay and the coordinators' permits. `SharesTest` has the cases of `StartDelayTest` and `PermitLineTest` that still apply, and `AskingForPermitsTest` those of `BusyNodesTest`.
`SlowNodesTest` withholds permits where it faked a delay. `HoldingBackTest` reads the wait for a permit where it read the delay, with the same limits. `PermitsTest` floods the direct path too. It checks few locks in place of no start delay, and no further permits in place of a limit at rest.
`CoordinatorFaultsTest` lost its case of a leader's delay that reaches a thin client, since that behaviour is gone: such a client waits at its coordinator, which `PermitsTest` checks.

Two waits [were replaced](fewer-steps.md). `OutboxTest` takes the place of `FlushPolicyTest.answersWaitForTheLastOneButNotForLong`, and `enoughBytesWaitForNothing` now holds its frames by sharing the link.
`CadenceTest` takes the place of `ThriftTest`'s checks of syncs, which are now 4 and 8 ms apart and not 2.5 and 6.
Three set-ups rested on luck, and changed with no change of what they demand:

- `StalledBucketTest` needs the child's leader among the lost nodes, and got it from a choice of the balancer. It now loses the parent's leader, and keeps a follower.
- `LoopsTest` once counted nine replicas of eight buckets on two nodes of three, which we put down to moves between a process's loops. It now waits for the same figures.
- `bin/upgrade-test`'s loads last twice as long. On a crowded machine one had ended early, and its closing `verify` rightly refused to compare a node that the test had stopped.

A second model, which had not written those changes, compared them with the older tests. `SlowNodesTest`, `PermitsTest` and `AskingForPermitsTest` are as strict. Three were not:

| test | what was lost | now |
|---|---|---|
| `HoldingBackTest` | Its limit of 100 ms on the queue [could no longer fail](bugs/queue-shown-as-45-ms.md), and hid a queue of 110. | The node is fixed, and that limit is unchanged. |
| `SharesTest` | It had no case of a peer's queue, nor of a moderate queue that no delay shortens. | It has the first. The second [does not hold](shares.md#limits). |
| `CoordinatorFaultsTest` | A busy leader no longer holds back a thin client of another coordinator. | A known issue. |

After that fix, the last comparison of that `HoldingBackTest` case failed with 680 against 760, though no permit was given meanwhile: its commits come in rounds of 40. It now sums three seconds of each store, with the same 90%. Nobody else has checked that change.

`CulpritTest` took a lock's age to have one digit. On a crowded machine it was 11 s.

A model that had written none of them read the latest changes. It found `StalledBucketTest`, `CulpritTest`, `bin/upgrade-test` and `Sweeping` as strict as before, and three weaker:

- `HoldingBackTest`'s sum over three seconds let the first be slow. It is back to the one second and the same 90%, by the mean time of a commit, since counts move in steps of a twentieth. That last change had no second reader.
- `LoopsTest` now tolerates a passing count of nine, whose cause is only supposed.
- `Durability` expects the smallest majority ever ordered. So after growth from three replicas to five, it is content with two syncs. That is open.

## A full follower needs room for a copy

`ReserveTest.cleanUpGoesOnBesideALeaderThatWaitsForAFullFollower` had a follower with 1,000 bytes free give up a replica of 40 KB. That was [the bug](bugs/tight-disk-keeps-no-copy.md).
It now has 1 MiB until it has given the replica up, and 1,000 bytes from then on. What it asserts is unchanged.

## `damaged/` no longer gives way on the others' word

`ReserveTest`'s `damagedDataGivesWayOnlyWhileTheOthersAreSafeWithoutIt` and `damagedDataGivesWayWhileAllWritesWaitForRoom` demanded a deletion [that can lose a key](bugs/damaged-data-goes-on-a-promise.md).
They are replaced by two tests that forbid it, and that demand it once the buckets are refilled or have moved.

## A lower pace of copies

Three tests held [the regulator's old constants](bugs/new-node-triples-p99.md), and now hold the new ones.

| test | before | now |
|---|---|---|
| `CopyPaceTest`, where the rate settles | 120 to 180 MiB/s | 75 to 110 |
| `CopyPaceTest`, the least rate of one loop in four | 8 | 1, and still so 30 s later |
| `CopyPaceFaultsTest`, the first 20 MB beside a writer | 25 to 50 MB/s | 5 to 10 |

`bin/upgrade-test` has loads of 90 s again, and [kills no node as they end](release-checks.md#the-upgrade).

## For the planted bugs

In `PermitsTest.aStoreWithManyInProgressInAFloodStaysOnTheCoordinatedPath`, transactions think for 6 s and not 3, and it runs 3 s longer. Its assertions are the same. It [had passed with its bug planted](cheap-plants.md).

## The last reading for 0.5.0

A model that had written none of them read the open cases above, and each change from 30fd3a53 to 26a9081b. Its own three repairs had no second reader.

| test | verdict |
|---|---|
| `Durability` | Was weaker. It now also goes by the members in each node's log. The plant `grown-group-needs-two` passed `ResizeFaultsTest`'s growth before, and fails it now. A split's child is held only to the old limit until its members change. |
| `LoopsTest` | Was weaker. The supposed cause is real: in such a cluster the balancer moved three of eight buckets between loops. The test now holds the balancer off, and demands the figures at once again. |
| `CulpritTest` | Its wait for `top` forgave a wrong listing that later went away. It now waits only for the name to appear. |
| `HoldingBackTest` | As strict. With forty transactions always under way, the mean time is the inverse of the rate. |
| `test_observers.py` | It demands the same messages, and only waits for them. |
| `SharesTest` | As strict as at 30fd3a53. The bound on a burst at rest has no test, since a node at rest no longer rations. |
| `ThriftTest` | **Still covers less:** nothing shows that urgent work syncs at once. `NodeLoop` would first need a clock that a test can set. |
| `CopyPaceTest`, `CopyPaceFaultsTest` | Their ranges follow the lower least rate and tolerance, and are as narrow. |
| `ReserveTest` | The full follower's case is as strict, and those of `damaged/` forbid more. **None has hung writes any more.** |
| `VigilTest` | Gone with the polling. |
| `bin/upgrade-test`, `PointFaultsTest`, `AgentFaultsTest`, `ManualTest` | As strict, or stricter. |

`OwnSyncWaitTest` replaces `VigilTest`, without its two tests of polling, which was deleted.

## The reading for 0.6.0

A model that had written none of them read each change from c30eb61f to f033560b to an existing test, to the simulator and its plants, and to `chaos`. The checker did not change.
It did not read the cases that were only added. Its own repairs had no second reader.

| test | change | verdict |
|---|---|---|
| `LeaderFaultsTest`, three cases | All clocks jump, since the oracle's alone no longer moves timestamps. | Needed, but it dropped the old fault. **Repaired:** each runs with both. |
| `SimulatedReplica` | Every emptied replica counts as a caught old copy, which widens a pair's quorums. | Right for safety, but progress was then shown only with the wider quorums. **Repaired:** the group heals with the narrower. |
| `LostSweepsFaultsTest.itCountsThoseKeys…` | It demanded that a running deletion's keys show after a refill, which was the bug. | The line was only removed. **Repaired:** it demands that they are absent before the sweep goes on. |
| `BulkCommandsTest`, an import's notifications | It runs the command, since pages are gone. | It lost its value of 1 MiB. **Repaired.** |
| Cases in `BenchFaultsTest`, `CleanUpFaultsTest`, `DiskFaultsTest`, `FormerMembersFaultsTest`, `LostMajorityFaultsTest`, `RecoveryFaultsTest` and `ReserveTest`; `RaftSimulation`; `chaos` at five nodes | Beside an emptied disk, they give the trust that `status` advises. | As strict about answers: the trust comes after each check that nothing stale is served, and never goes to an old copy. **Looser about serving unaided,** which is the price of the safe quorum and a known issue. |
| `FormerMembersFaultsTest.oneEmptyDisk…`, `DiagnosisTest.noTrustIsAdvised…`, `BenchingTest.anEmptiedOneOfThePair…` | They demanded the quorum that lost commits, and now demand the wait. | The old ones were wrong. As strict. |
| `MeetingFaultsTest`, a slow and empty disk; `BenchingTest.beginToLeave` | New set-ups reach the same states. | As strict. |
| `DiskLoss`, `RaftSimulation`, the old disk of `chaos` | Old copies also come beside emptied disks, and in half of the seeds nobody can tell a copy's age. | Stricter. But if such a run has not healed, the old disk is emptied too and a recovery may follow, so it shows no progress. False accusations are bounded only by a count. |
| `ImportFaultsTest`, three plants, `LossCheck`, `Durability`, `Recorded`, `RightsTest`, `SavedCluster` | Commits in one phase are gone. | Gone with their code. A page is refused and writes nothing, and `LossCheck` lost an excuse. Only saved clusters still have pages in a log. |
| Cases for 0.4.0 in `BenchFaultsTest`, `FeedFaultsTest`, `HotReadsTest`, `LoopsFaultsTest`, `MendFaultsTest`, `ResizeFaultsTest`, `SerializableFaultsTest`, `SharesTest` and `ObserverCatalogTest` | Deleted. | Each needed level 4 or a client of 0.4.0. `OldNodesTest`, `MeetingFaultsTest`, `DataFolderTest` and Python's fake nodes moved up by one version. |
| `MemoryRows` | It passes over a replayed version whose value is lost. | As `RowWriter.findStored` does. It makes the fault harder. |
| `StandbyFaultsTest`, `Sites` | A promotion need not drop the feed. A read is compared with the source at its own timestamp. | The drop was the bug, and another case demands the opposite. Stricter. |
| `FeedFaultsTest`, `OrderedRecipesTest` | They wait for time that passes, and not for a clock. | The same assertions. |
| `DataFolderTest` | A lost or spoiled `CURRENT` no longer counts as damage. | `SpoiledFilesTest` demands every commit instead, which is stricter, but of three flips where there were 24. |
| `ErasureTest`, a node that was down; `FeedTest`, a shared file | The node has no hours of grace. The reader must really wait for the lock. | Stricter. |
| `ScrubTest`, `RescueTest`, `DamagedRowsTest`, `DamagedPointsTest`, `RestoreWorkTest`, `ForgottenOrdersFaultsTest`, `ShelfFaultsTest`, `SwitchboardTest`, `StandbyTest`, `DeletionsTest`, `OvertakenSweepTest`, `JsonLinesTest`, `SavedStoreTest` and four tests of backups | They follow an interface, or demand more. | As strict. |

### Tests that were only in patches

Two patches held tests of known issues that CI never ran. The two of sweeps beyond lost keys are now in `LostRowsTest`, and that of a folder's loops in `LoopsTest`, all expected to fail.
Those of a bad sector and of a class first used on a full heap are scripts in `known-issues/`. The second depends on the collector, so it must not fail the build if it does not show.
Relayed reads in `HotReadsTest` and a rewind of parked additions in `WholeOrNothingTest` now pass, and are ordinary tests.

## With the fixes of crashes and hangs

A model that wrote none of them read the changes from f033560b to d2c88926. It saw no change to a seed or a checker, and did not check that each deleted script has a successor. It found these less strict.

| test | change | state |
|---|---|---|
| Python's expected failure for an index with only named groups | It was deleted, though the gap stays once the number is gone. | **Put back.** |
| `PointFaultsTest` | A tidy place may have one more file, and the full place first loses its spare catalog. | That file is the fix: a spare that makes room. |
| `LoopsTest`, eight loops | The expected failure at 512 MiB became a refusal there, and the old assertion at 608 MiB. | The fix is the refusal. |
| `BoundedWorkTest` | A page may pass 16 times as many keys as in its first version. | [Shorter pages never caught up](bugs/listing-chases-appends.md). |
| `FailingDeviceTest` | Against its first version, reads need not go on at a quota, random failures leave out value files and may stop the node, and the cases set `REPLICATED` themselves. | It follows [the rework](bugs/flaky-reads-erase-sound-pages.md). The value files are back since. |
| `RescueCommandTest` | Its wait for keys in the tables is now also ended by the log. | The assertions are the same, but this case may no longer read tables. `RescueTest` does. |

## With the tracing of old seeds

[These seeds](bugs/unfixed-seeds.md) failed for a mistake of the simulator.

| test | change | why |
|---|---|---|
| The check that no current disk is taken for an old copy | It goes by node, and not by a run's totals. A rollback explains accusations until one verdict is in the log. | A crash can take a verdict, and the copy is rightly caught again. `AccusationsTest` tests the check. |
| `MemoryLog` | A flipped bit in the last batch is damage, and no torn write. | [So it is](bugs/flipped-bit-loses-commit.md) in the real log. |
| `Sweeping` | It stamps its orders. | The client does. Without a stamp, the echo of a refused order can be granted. |
| `LossCheck` | It reads a recovery's list from every table that it sees. | It threw on half a list. |
| The check that no group loses its leader without faults | A first bucket may hold elections until it has had a leader. | The first can be a tie. |
| `Scenario` | Long runs of large files allow snapshots of 160 s, and not 20. | The audit could never fit in one. |

## With the larger parities

[A lost block](bugs/lost-block-empties-node.md) is now repaired, and [an unreadable one](bugs/passing-fault-erases-all-copies.md) is not given up.

| test | change | why |
|---|---|---|
| `SegmentedLogTest`, `LogFuzzTest`, `SpoiledFilesTest`, `DamagedRowsTest` | Damage that must be beyond repair takes more blocks, and offsets follow the new frame. | The old damage is repaired. |
| `DataFolderTest`, `SpoiledFilesTest`, `RescueTest` | Cases that expect damage first delete the manifest's copy, and some the state's parities. | The same. Without its copy, only the log shows a rescue that the manifest was cut. |
| `LostRowsTest`, `LargeMendsTest`, `DamagedRowsTest` | The case of an older version reads it, in place of asking whether the key is whole from there on. Expected holes have a first timestamp. | The key is never whole, since its newest value is lost. A value's hole now [has both ends](bugs/lost-value-hides-older-versions.md). |
| `ParityTest` | The case of a growing file is gone. | No parity covers one. |
| `FailingDeviceTest` | The scrub and the compaction meet a table with a parity, and must leave no hole. A value's page is cleared only after its mend. A bad sector in the manifest must cost nothing. | They expected pages to be given up. A table without a parity now stops its node, which is a known issue. |
| `OnlyCopyTest`, `FlippedBitsTest` | The checks of the mark `REPLICATED` are gone. The first now checks that a drain waits. | The mark is gone. |
| `RevivedKeysFaultsTest.aSurvivorLacksWhatAStoppedDeletionTook` | The expected failure holds the nodes' reports back until the stop has ended. | Its old form [passes now](bugs/stopped-deletion-keys-come-back.md), and stays as the test before it. |

## The loosenings of 0.5.0, undone or replaced

[A second reader](#the-reading-since-d2c88926) has read those that change existing tests.

| what was loosened | now |
|---|---|
| `chaos` put no fault on top of two damaged nodes. | Undone. |
| It scrubbed after each flip. | Damage stays through kills, cuts and drains. It waits for a scrub only before more harm to disks, which would exceed the promises, and at its end. |
| It flipped bits in the first loop only. | In every loop's tables, value files and log. |
| It waited for the bench before a kill beside a dead node. | It waits a fixed 4 s, for the promised 3. One run of 240 s with two loops passed with these four changes. |
| The failed seeds no longer guard their bugs. | That can't be undone, since any change gives a seed another course. [Scripted tests](#the-failed-seeds-have-another-workload) guard them, and the manual now says so. Those of the oldest seeds were not tried with their fixes taken back. |
| Seeds 6185 and 42333 had no test. | `RefusedOffersTest`, which fails with the plant `refused-offers-keep-others-out`. |
| `TableRules` lets one node in ten lack a change. | That is the product's rule, so it stays, but the tenth is of the live nodes. The old rule was there for the two forwards, which the aimed seeds of `LateNode` now demand beside such a node. **They are weaker than `LateTableTest`:** none of 25 failed with the plant `late-node-forwards`. |
| The simulated operator trusted every node in reach. | Only those that `node trust --all` would, by the same diagnosis. |
| `OvertakenSweepTest` allowed 30 s. | The second try after the timeout fails it, as does giving up in under half of it. |
| `SeedsTest` did not need `forwards_withheld`. | The aimed seeds must reach it. |
| `bin/upgrade-test` killed no node in its loads' last 15 s. | With `SHORT_LOADS=1`, further checked loads of 5 s follow each other throughout, so kills come near their ends. Only their closing `verify` may fail, which the long loads still demand. **CI does not set it,** since it has had only two runs. One passed. In the other, on four cores that `chaos` and seeds also used, 39 of the crawl's transactions failed. |
| `CopyPaceTest` and `CopyPaceFaultsTest` accept lower rates. | Those rates are [a fix](bugs/new-node-triples-p99.md), and stay. A new case demands the old ones where writers don't feel them: 25 to 50 MiB/s after 3 s, and 120 to 180 after 10. |
| `ReserveTest`'s full follower has 1 MiB. | `soItDoesIfThatFollowerNeverHadRoomToKeepACopy` has 1,000 bytes throughout. |
| No case had hung writes. | Two have: `damaged/` stays while its buckets have nowhere to go, and gives way once they have moved. |
| `StalledBucketTest` has a new set-up. | Both cases assert what the old one got by luck: the child's leader is among the lost nodes. |
| `LoopsTest` held the balancer off. | Only until it has counted the replicas. |
| `CoordinatorFaultsTest` lost the case of a busy leader and a thin client. | `PermitsTest.busyLeadersHoldBackAThinClientOfAnIdleCoordinator`, as a known issue. |
| `damaged-outlives-erasure.sh` was deleted. | `DeletedMeansGoneTest` has its steps on real processes. It forbids the deletion while that may be the last copy, and demands it afterwards. |
| So was `early-worker-loses-additions.sh`. | `WholeOrNothingTest.aWorkerFoldsNothingIntoNumbersThatALaterFileOverwrites`, on real processes. |
| So was `last-byte-keeps-damaged.sh`. | It demanded a deletion [that can lose a key](bugs/damaged-data-goes-on-a-promise.md). The two cases with hung writes and `DamagedDataWatchTest` stand in. **Still narrower:** no test fills a real disk beside `damaged/`. |

These testers' scripts no longer reach their faults.

| script | in its place |
|---|---|
| `damaged-blocks-refill` | `FlippedBitsTest.theNodesMendEachOtherAndKeepTheirFolders` for its flipped bit, and `ReserveTest`'s cases of damaged data for a refill that lacks room |
| `two-damaged-logs` | `SpoiledFilesTest.eachFileIsDeleted` for noticing the loss, and `LostMajorityFaultsTest.anEmptiedMinorityLosesNothing` for two of five |
| `flipped-bit-loses-commit` | `SegmentedLogTest.aFlippedBitInEveryBatchCostsNothing`, and `ChaosTest.flippedBitsInAllLogsCostNoAnswerAndNoDisk` on real processes |
| `late-drain-undoes-undrain` | `OrderFaultsTest.aDrainThatTimedOutDoesNotFollowItsCancellation` |
| `two-nodes-get-one-id` | `GenerationFaultsTest.anEmptyFolderTakesNoIdThatOnlyTheOldSideGaveOut` |
| `burst-of-large-reads-collapses.sh` | Any failed get is wrong. The burst is 20 s of the calm rate, and no longer 900 gets. | It passed though 509 gets failed, since it also wanted the rate to collapse. Of 900, some must fail on a slow machine. |
| `NetworkTest.aFrameThatFindsNoRoomIsRefusedWithAnAnswer` | It also checks the refusals, and that each connection goes on. | It [passes now](bugs/large-frames-get-resets.md). |

## The reading since d2c88926

A model that had written none of them read each change from d2c88926 to 77be2769 to an existing test, a check of the simulator or a script of a known issue. It did not read the cases that were only added. Its own repairs had no second reader.

| test | verdict |
|---|---|
| The wait for clients' last jobs: up to 600 s for scans, and 60 s more beside a lost majority | **Undone.** The extra time went to every client, and so also to a hung call. Seeds 25746 and 8008031 fail again, which is [a known issue](bugs/scan-pages-through-notifications.md). Seeds 0 to 2,999 pass. |
| `TwoSites`: pages of 100 keys after 60 s | **Undone.** It hid [a standby that never catches up](bugs/first-copy-stays-in-one-row.md), now a known issue. |
| `Scenario`: snapshots of 160 s in long runs of large files | Kept. The old audit demanded that a snapshot outlive `snapshot-limit-millis`, which the manual rules out. The audit has 60 s as before, and open snapshots must last longer. |
| The check of old copies | Right. It is stricter by node, and forgives a second catch only if the first never reached the log. |
| `MemoryLog`, `Sweeping`, `LossCheck` | Right. The first two follow the real log and client, and the third reads more and excuses no more. No random run sends an unstamped order for a sweep now. |
| A tied first election | Right. The check holds from a group's first leader on. |
| `aCommitInFlightOnASoundBucketLearnsItsOutcome` | It now sets `keeps_oracle`, and its old form remains a `@KnownIssue`. As strict. |
| `OverloadTest`: one forward, not two | Right at feature level 6, but it dropped the path that level 5 still takes. **Repaired:** it runs at both. |
| `ArchitectureTest`: `Losses` may read a timestamp's milliseconds | Right. They enter only a minimum, so timestamps that are ahead can't make the period in doubt begin later. |
| `RescueTest`, a cut manifest | It dropped the doubt that a folder of format 5 still gets. **Repaired.** |
| `FailingDeviceTest` | Stricter with a parity. **Narrower without one:** reads meet such a table's bad sector, but no scrub or compaction does. **Repaired:** each must stop the node, and leave the table as it was. |
| The other tests of [the larger parities](#with-the-larger-parities) | As strict. |
| `S3FaultsTest`, a server that lists late | The old server never listed. That case stays, and must be refused. As strict. |
| `AnswerFlowTest`, two cases; the plant `standby-cleans-up-beside-lost-bucket` | Gone with their code. |
| `burst-of-large-reads-collapses.sh` | Its burst is smaller, but any failed get is wrong. The old one could pass with most gets failed. |
| `full-heap-breaks-client-class.sh` | It lost `-Xint`, and still showed its bug in one run. |
| The flipped bits of `chaos` | Stricter. They follow the new frames and parities, and so reach payloads and state tables again. |
| `OvertakenSweepTest`, `LoopsTest`, `CulpritTest`, `NetworkTest`, `StalledBucketTest`, `TableRules`, `Advice`, `chaos`, `bin/upgrade-test` | Stricter. |

The rest follow an interface or add cases. Each deleted script has a successor, though the last three are only simulated:

| script | successor |
|---|---|
| `bad-sector-stops-node` | `FailingDeviceTest`'s `VALUES_OUTLAST_IT_WHILE_THE_NODE_GOES_ON`, and its known issue for tables |
| `check-passes-stalled-lock` | `CulpritTest` |
| `restart-beside-full-node-stops-buckets` | `FullBenchTest.theOthersRestartBesideIt` |
| `move-calls-sound-nodes-silent` | `BenchEvidenceTest.nodesThatShareNoGroupAnyMoreDoNotCallEachOtherSilent`, and `LastForwardTest` |
| `old-disk-after-recovery-never-fills` | `ReplacedHistoryFaultsTest.theChildsTombstoneDoesNotKeepItsNodeRefilling` |

Two gaps stay. The README's half transactions on a recovered standby have no expected failure of their own. And its line about commits that outlast their timeout on slow disks is gone, though timeouts [still don't grow there](slow-pace.md).

## With the first tick of simulated nodes

A simulated node now ticks before it reads a frame, as a real one does. That shifted every run, and four of 1,456 tests failed. Three had passed by luck, and are unchanged:
the product was fixed for [a fast clock](bugs/fast-clock-shortens-retention.md), [a bench](bugs/bench-outlasts-return.md) and [a latecomer](bugs/latecomer-outlives-old-side.md).

| test | change | was the old one wrong? | as strict? |
|---|---|---|---|
| `OldCopiesTest.aNewDiskThatCrashesAsItJoinsIsNoOldCopy` | It is no longer expected to fail. | No. | The same. |
| `CoordinatorFaultsTest.readsThatWaitForALockHoldUpNoOtherBehindLargeAnswers` | The node has no room for answers until all reads have come. | Yes: it waited for the simulator's dice to take the room, and did not reach its case on 8 of 20 seeds. | Yes: the same reads and limits. It reaches its case on all 20. |
| The simulator's scans, and its mirror's reads of changes | From 512 buckets on they read up to 16 stretches side by side. | Yes: a real client does so, and one bucket after another took 70 s of the 60 that a client may wait. | Yes: the same keys are checked, and the wait is unchanged. `ManySmallBucketsTest` has the case, and failed before. |

## With former disks that are caught in part

`OldCopiesTest.formerDisksAreCaughtIfTheirReplacementsWereFilledInPart` is no longer expected to fail. It ends with a recovery, since the groups of two caught disks can't come to rest otherwise. Its assertion is the same.

## With the fixes of repeated starts and of leases

| test | change | why |
|---|---|---|
| `RecoveredOutcomeFaultsTest.aHandleDoesNotNameALaterTransactionThatARebuiltOracleGaveTheSameStart` | It expects "too old", and not "not committed". | The lost nodes may have committed it. `aCommitThatARecoveryUndidIsNotCalledUncommitted` asks the same. |
| `GenerationFaultsTest.aCommitInFlightOnASoundBucketLearnsItsOutcome` | It takes over the expected failure, and so expects an outcome in both cases. | Its second case asserted the bug. Python's test still expects "unknown" below level 6. |
| `TimeOfDayTest.noLeaseGoesByTheTimeIfTwoStartWithDifferentClocks` | It expects a refusal, and the right time once a third node is heard. | It expected the right time from two clocks, which [no code can tell](bugs/leases-go-by-one-clock.md). |

## With the promotion that waits for a recovery

| test | change | was the old one wrong? | as strict? |
|---|---|---|---|
| `EarlyPromotionTest.soHasOneBeforeIt` | It gives the order and waits 150 s, with a retention time of 10 s. It had waited for the buckets to open. | Yes: that they opened was the bug. | Yes. It now demands the old value of both keys. |
| `StandbyFaultsTest.itHasWholeTransactionsThoughTheSurvivorIsSlowToSettle` | The survivor's reads hang for 120 s. They had hung until a new replica led. | Yes, in the same way. | Yes. It also demands the repair, and its plant is caught. |
| `StandbyTimeTest` | It lists its snapshots with `addWhole`, and their timestamps are ahead of the time. | Yes: its record had the answer nowhere but in a timestamp. | Yes. |

## The reading since 77be2769

A model that had written none of them read each change from 77be2769 to b788b32d to an existing test, a check of the simulator, a plant or a script of a known issue. No strict form that it put back failed. Its own repairs had no second reader.

| test | verdict |
|---|---|
| The last reader's repairs: `OverloadTest`, `RescueTest`, `FailingDeviceTest`, the simulator's deadline and page size | Right. They only add cases, or restore limits. |
| `EarlyPromotionTest` | Right, but it lost the usual retention time, and a recovery just after the order. **Both are back.** |
| Python's commit in flight | It lost a kept oracle at the newest level. **That is back.** |
| The simulator's scans and mirror in stretches | Kept, though the workload changed for a failed seed: real clients read 16 stretches too, and the limit is the same. **A little narrower** from 512 buckets on, where keys that a page has beyond its stretch go unchecked. Seed 11026 has not been seen to pass. |
| `noLeaseGoesByTheTimeIfTwoStartWithDifferentClocks` | **It asks for less** than the expected failure did: a refusal, and not the right time. Kept, since two clocks can't give that. The manual names the refusal. |
| The handle of a repeated start, `GenerationFaultsTest` | As strict. "Not committed" may be false there. |
| `itHasWholeTransactionsThoughTheSurvivorIsSlowToSettle`, `StandbyTimeTest`, `OldCopiesTest`, the first tick | As strict, or stricter. |
| `readsThatWaitForALockHoldUpNoOtherBehindLargeAnswers` | As strict. Its new form fails with its fix taken back. |
| `promotion-outgrows-followers.sh`, deleted | It was right in one run on 33073b6a. Its successors are only simulated. |
| Ten changed plants | Nine were run, and caught. `standby-keeps-later-deletions` was only read. `read-marked-at-answer` named a test that misses it, and now names one that does not. |

The rest add cases or follow an interface. `chaos` and `bin/upgrade-test` did not change.

`SweptSpansTest`, `StandbyTimeTest`, and Python's tests of a disputed time and of a commit in flight were each seen to fail without their fixes.
`StandbyRoomTest.aPageThatExceedsItsLeadersShareComesInParts` passed without its fix. Its keys are now of one row, and it has a plant.

## The last reading

A further model read the last reader's own changes, and those after them. It found them as strict, but for two, which were then changed as it proposed:

- For seed 103306, the wait for the observers hired an extra worker, which changed the workload. It now waits for the worker that is due, and then has its 120 s as before.
- `aPageThatExceedsItsLeadersShareComesInParts` had lost its six rows for one. It has both.

`burst-of-large-reads-collapses.sh` once passed, with no failed get: other work ended between its measurement of the rate and its burst, which was so too small. After such a burst it now runs another, sized by the higher rate. The first is unchanged.

`large-node-erases-late.sh` passed in three runs of six. Its longest wait was 20 to 23 s against a deadline of 20, and it took a reading of 20 for in time, though the metric drops the fraction. It now calls that late, and gives the same data 12 s. Both ask more of the node.

## The recipes' keys

- `SweepFaultsTest.aCombinersQueuesAreSweptOnlyByName` stored its addition under the column `addition`. It now has 24 bytes, as a real one does, since other columns of such a row are no longer spared.
- `DeletionsTest.noRuleNorItsRepetitionTakesANumberOfRows` expects its rule to take a term, so the rule now asks for the recipes' keys. It must still leave their numbers of rows.
- The simulator's sweeps write every fourth row under an index's name, and their checkers expect it to be spared unless the sweep asks for it.

## Orders, parked notifications and revived keys

| test | change | why |
|---|---|---|
| `ForgottenOrdersFaultsTest.loseAfterOrders`, `RewoundAdditionsTest.aFormerLeaderThatHasNotHeard…` | They send their orders without waiting for the answers. | They keep the table from nodes, which the answer [now waits for](orders-that-outlive-the-control-group.md). The assertions are the same. |
| Three in `LostSweepsFaultsTest` and three in `RevivedKeysFaultsTest`, with a stopped or rewound sweep | They demand a refusal, keep all keys, and then make their old assertions. | Those keys are [in doubt](what-a-lost-bucket-gets-back.md#keys-in-doubt). |
| The two expected failures of `RevivedKeysFaultsTest` | They demand a refusal in place of an absent key. | Nothing tells whether it was deleted. |
| `RecoveryFaultsTest.aSurvivorThatMissedSplitsServesAllItsHalves` | Each bucket's notification is parked, not pending. | It [may have had its run](parked-notifications.md). |
| `RecoverCommandTest.theReportNamesWhatIsLeft…` | It no longer expects the warning of repeated runs. | `ParkedCommandTest` checks the count that took its place. |
| `SlowClusterFaultsTest.aSweepEnds` | **Weaker.** It begins once the new cluster has handed its buckets over, with the same limit. Its old form is an expected failure, which still demands an end within two minutes. | It was not wrong: [that sweep became slower](bugs/slow-sweep-meets-first-handovers.md). This change had no second reader. |

## Erasure's pace and limits

- `ScrubTest.itYieldsToTransactionsOnlyWhileItIsOnSchedule` made all calls at one instant, which no pace by time can read. They are now 15 minutes apart. The counts are the same.
- `DiskIssuesTest` demanded that a lone replica erase a value whose deletion it can't know of. `ErasureWithoutLeaderTest` demands the erasure of those that it knows, and that it vouch for no other.
- `FailingDeviceTest`'s expected failure beside a bad sector now demands the report, the later erasure and the live value.
- Six tests of `KeptDeletionsTest` run in both directions, with the same limits.

## Two set-ups that new behaviour had outdated

| test | change | why |
|---|---|---|
| `MeetingFaultsTest.anElectionWaitsForTheVoteOfASlowAndEmptyDisk` | It gives the survivor's `trust` again once the emptied voter has answered. | A [word on twins](marks.md#a-word-on-twins) reaches only starts that had been heard, on purpose. The first order came in the instant of the start. |
| `CatchUpFaultsTest.theEntriesAfterASnapshotAreKeptWhateverTheLimits` | It begins to catch entries only at the snapshot's last part. | It caught the first entry to the returned node, and took that for the one after the snapshot. The set-up now ends 200 ms later, so the dead node stopped being the heir before the last put, whose entries then came with a heartbeat after its start. |

Their assertions are the same. Each passed under six seeds, and failed under all six with its own fix taken back.

## A timestamp that stood for a time

`ContinuousBackupTest.itOutlastsItsNodeAndItsPlaceAndUndoesAMistake` read a point's time from its timestamp's bits. It failed when the node that it kills also led the oracle, since timestamps were then 600 ms ahead. It now takes the time from the catalog, and asserts the same of it.

## A lock that no survivor can decide

`FullHeapTest.aBucketIsRebuiltWithTheLargestTransactionsLocks` expected a key of an undecided transaction to read as absent. It now demands the refusal, keeps all keys, and then makes its old assertion. No line was removed. A second model read the change.

## Terms that a sweep of 0.6.0 took

`OlderDeletionsTest` was expected to fail, and demanded that a refill leave those terms out. Nothing tells which of them that sweep took, so `KeysInDoubtTest` and `RevivedKeysTest` now demand a refusal and a doubt. A second model read them. Nobody saw them fail without the fix, and no plant covers it.

## A second reading of eight tests, from 0.6.0 to 6d6db948

A model that had written none of them read these changes.

| test | verdict |
|---|---|
| `StandbyFaultsTest` | As strict. Its two expected failures and the case with a torn transaction became `RecoveredStandbyTest`, which demands the whole transaction or a refusal. The others now cut the source off, from which the standby would otherwise catch up. The case at feature level 5 went with the code for 0.5.0's peers. |
| `TimeOfDayTest`, a fast clock | Stricter: `ExpiryClocksTest` times the expiry itself, where the old test read a timestamp. |
| `TimeOfDayTest`, three fast clocks | **It asks for less** than the expected failure did: a timestamp that covers the loss, and not a time of day. Kept, since no clock was right. It also demands that the doubt begins no earlier than it must. |
| `DiskIssuesTest` | **It asks for less,** rightly: a replica that missed the commit may have the last copy of a confirmed value. Its successor also looks in the log, the spill and the checkpoint. |
| `KeptDeletionsTest` | Stricter: the same limits in both directions. |
| `ScrubTest` | As strict. Each count is still exact, and the calls end before the next case's hour. |
| `FailingDeviceTest` | **It asks for less** than the expected failure did, which wanted the dead value gone while its page was unreadable. That would destroy the live one. It now demands the report, the later erasure and the live value. |
| `FullHeapTest` | Stricter. Its helpers moved unchanged. |
| `SlowClusterFaultsTest.aSweepEnds` | Weaker, as noted above. The old form still fails, so it can't be put back, and is a known issue. |
| `SlowClusterFaultsTest`, the first commit | Its expected failure went from syncs of 2 s to 3 s, with no note. The old case was tried as an ordinary test, and passed under only 3 of 8 seeds. So the change hid no fix, but the README's "over 2 s" was too kind, and is corrected. |

It also read 05de14a9, and found no fault. A bucket's decoder copies what it keeps, so nothing points into a checkpoint's buffer afterwards. The sharing encoder wraps only arrays that are longer than its own buffer. A batch of marks has no keys or values, and the two ways to compare keys meet at 128 bytes.

## Two checkers that changed with tables

A model that had not written them read these changes.

| checker | verdict |
|---|---|
| `ObserverCheck` | As strict. It owes no notification for a named table's key, since its observer is the default table's. It has no observer of a table, so only tests on real processes cover those. |
| `Sites` | Stricter: it compares the keys of all tables. |

`TablesTest` runs six commands inside its own process, and six others side by side. It no longer asserts that `delete --table` prints nothing.

## A second reading of the log's tests, and of two in the simulator

A model that had written none of them read these changes.

| test | verdict |
|---|---|
| `SpoiledFilesTest`, two lost sectors in the last batch | **It was weaker, and hid [a loss](bugs/last-batch-lost-with-its-copy.md).** The old test is back, and passes. |
| `DataFolderTest`, `FailingDeviceTest`, and `SegmentedLogTest` for more than a parity repairs | They had been given larger batches or a restart. The old ones are back, and pass. |
| `SegmentedLogTest`, torn copies and one sync | Stricter: they have more sizes, and count the bytes. A simulated tear now also takes the mark, which follows the sync. A lost long batch that is marked is damage again, as in 0.6.0. |
| `ReturningLeaderTest` | As strict. The first case is unchanged from 6d6db948, and the second catches its plant. |
| `DiskLoss`, which waits for an old disk's mark | **It strikes less,** rightly: in 300 seeds it held back 47 of the 369 faults that would have been allowed before. Each would have been a second bad disk beside one that could still be found old. |

## Six tests that changed with entries to both followers

A model that had written none of the changes read them.

| test | verdict |
|---|---|
| `RaftSimulation.tick` | The harness was wrong: `Raft` demands that call once in a rest, and nodes make it. No check changed. |
| `LingeringTest.aLargeValueDoesNotLinger` | Stricter on what it is about: the commit leaves within 10 ms. **It allows more** until the lock is gone, 260 ms for 150, which is still less than a lingering one takes. |
| `SlowNodesTest`, a starved node | The same 800 ms, and it still demands that no other node is marked. It no longer counts the operator's poll. |
| `RestartBesideLaggardTest`, the oracle | Its scripted successor needs no seed, and names the cause. It no longer checks that every bucket serves, which the aimed seeds do. |
| `RestartBesideLaggardTest`, a very slow link | An expected failure either way, with the same 15 s. **The script is narrower:** it holds only acknowledgements, so a fix must also be tried on links that carry half a value a second. |
| `LaggardTest`, the oracle | **It asks for less** than the expected failure did: 8 s for 15, and buckets larger than a batch. The bug's entry says that smaller buckets with many old versions are not covered. |

## The other changes since 6d6db948

A model that had written none of them read every test that had lost a line since then. Those not named here only follow a changed signature, or gained cases.

| test | verdict |
|---|---|
| `SlowClusterFaultsTest.aSweepEnds` | Stricter: the old form is back. It has one seed, and [1 of 16 still fails](bugs/slow-sweep-meets-first-handovers.md). |
| `SocketThreadsTest` | As strict, of a changed rule. Its counts are the same, at loads that follow the new thresholds. A new test counts the parts. |
| `ChaosTest` | It covers more. **Half of its stores are spared one check,** rightly: that a commit which was given up takes no later timestamp. A coordinator may take one. |
| `TablesTest` | As strict, but for the silence of `delete --table`. |
| `SegmentedLogTest` | As strict. The old cases keep their outcomes, and a lost batch with a mark is damage, as in 0.6.0. Only one whose mark was lost too comes back from its copy. |
| `full-heap-breaks-client-class.sh` | As strict. The flag removes another failure, which kept it from reaching the bug. |
| `SharesTest` | The same bounds at 60 ms of lateness, not 30, which is no longer an overload. `PermitsTest` demands that a ration ends though a short queue stays. |
| `CopyPaceTest` | As strict for repairs. **It asks for less of moves,** which rise more slowly on purpose, and nothing showed that one recovers after the load has grown. A new test does: within three and a half minutes, where a repair has two and a half. Its helper rounded rates down to whole MiB/s, which held a move below 2 for ever, and now counts bytes. |
| `CopyPaceFaultsTest` | As strict: the same bounds, over the same 20 MB. |
| `PermitsTest`, a flood of thin clients | New. A mean of 20 samples replaced one instant, so it does not bound a peak. |
| `CadenceTest`, deleted | Two cases moved to `ThriftTest`. The third is reversed with the design: a busy loop that has a core syncs at once. |
| `RaftSimulationTest` | It no longer expects a fall-back, since no entry is held back. No invariant changed. |
| `CellTableTest` | Stricter: cells also come and go while they are sorted, and it demands over 500 slicings. |
| `FeedFaultsTest`, the lag | Stricter: an expected failure passes, and has an upper bound. |

`Fallbacks` and `Stalls` had no tests of their own. The plant `doubt-floor-is-not-kept` became a switch, with the same test.

## A second reading of the tests that `PacingTest` replaced

A model that did not change them read these.

| test | verdict |
|---|---|
| `FlushPolicyTest`'s four assertions about rests, and `OwnSyncWaitTest` | As strict: each is in `PacingTest`. |
| `ThriftTest` | As strict, but for two cases. A busy loop that has a core now spaces its syncs, by design, and the new case demands the exact wait. The case of a clock that steps back went with the use of the time of day. |

No test, old or new, shows that a leader's own entry does not wait beside a crowd.

## A second reading of the commit path's changed test

`SlowClusterFaultsTest.aSweepEnds` is stricter: it has its old form again, with no wait for the hand-overs. By its author's count one seed of 16 still fails it, so its fixed seed may come to fail after any change in timing.

A model that changed neither read two late changes, and found both as strict as before. `PointChoiceTest`'s hand-made plan now says that its backup has zstd, as the command's does. `SocketThreadsTest`'s loads follow the thresholds that f0345794 lowered.

## A second reading of the tests around a recovery's survivor

A model that did not change them read these.

| test | verdict |
|---|---|
| The simulator's `Client.isStranded` | Slightly weaker, and rightly: a client can't know of a node that no table that it could have seen names. It excuses a client only if all the others are destroyed. |
| `LostRowsTest`'s three recoveries, now in `DamagedSurvivorTest` | Stricter: they read the values, where the old ones looked for holes, and an expected failure passes. The old ones had the damage found before the recovery, and the new ones leave that to it. |

`TableKeysTest.aKeyWithNoTablesIdIsMalformed` had an id of kind 2, which now means an ordered table, and has one of kind 4 instead. A model that did not change it found it as strict: it still tries four ids that no table can have.

## A second reading of the value files' changed tests

By a model that changed none of them.

| test | verdict |
|---|---|
| `ShortOfRoomTest` | As strict for moves. But ext4 and XFS punch, and `PunchingTest` had no case of a full disk whose garbage only moves can free, [where a bug was](bugs/punching-leaves-full-disk.md). It has now. |
| `FreedFilesTest`, deleted | Its successor in `ValueLogTest` is stricter: the file is also read after its deletion. |
| `BlanksTest`, `ValueCleanerTest` | As strict: the same faults, stopping point and assertions. |

## The release

A model that had not written [the release](release.md) read the tests that it changed.

| test | verdict |
|---|---|
| `VettingFaultsTest`, beside a benched node | **Reversed with the design,** as the promises say. The new case bounds the wait, and checks the advice. |
| `RestartedPairTest` | **It asks for less:** `node trust`, where nothing was needed. Without that wait the model loses commits. |
| `WaitAdviceTest` | As strict. `ReleaseFaultsTest` demands service where it had advice, and the shorter gaps still need it. |
| `BenchEvidenceTest` | As strict, for the groups that still bench after 3 s. |
| `MendFaultsTest` | The same assertions, but only of a bucket that gets no release. In a trial without the hold, the value was right, and neither replica kept a hole. |
| `BenchScript.bench` | It only waits longer, as it did before. |

## The reading for 0.7.0

A model that had written none of them read every hunk that took a line from a test or checker between 0.6.0 and ee9e101f, in 139 files. It did not run the old forms.
It agrees with the verdicts above. Those not named there or here only follow a changed signature, moved, or gained cases.

| test | verdict |
|---|---|
| The simulator's `FeedReader` | **It was weaker:** it excused "another reader has long passed them" for any reader that had paused. It now demands that the reader is an hour behind, which is the product's rule. `SeedsTest` passes. |
| `ValueCodecTest` | More sizes and both codecs, but it had dropped 65,536 bytes. That is back. |
| `RaftSimulation`, progress after healing | It excuses one more wait, of a grant that no log has and whose holders have several bad disks. Runs without a grant, as all of 0.6.0's were, are judged as before. |
| `BenchingTest`, `LanesTest`, `FeedFaultsTest` | As strict. Helpers moved to `BenchScript`, all seven assertions to `ThreadNeedTest`, and the last lost no line. |
| `test_faults.py`, `FullBenchTest`, `VoteSharingTest`, `OverloadTest`, `KeysInDoubtTest`, `BenchFaultsTest` | Cases at feature levels 4 and 5 went with the code. `test_old_nodes.py` demands that such nodes are refused. |
| `OldCopiesTest`, the upgrade | It starts from level 6. `UnmarkedFoldersTest` has the folders of 0.5.0. |
| `SurvivingWritesTest`, deleted, and `RecoverCommandTest` | Stricter: those keys are refused, where they were only listed. `DoubtFaultsTest` has the cases. |
| `LostNodesIssuesTest`, `LostRowsTest`, `RecoveryFaultsTest`: five expected failures | **They ask for less.** Those bugs became [limits](beyond-any-fix.md), and their successors demand what is still promised. So did the script `recovery-drops-observer.sh`. |
| `BenchFaultsTest`, an emptied one of the pair; `LostNodesIssuesTest`, an old disk | **They ask for less:** an operator's word, where none was needed. See the promises below. |
| `JsonLinesTest` | Reversed on purpose: base64 without padding must now be refused. The manual of 0.6.0 did not promise it, and the changelog says so. |
| `NetworkTest`, one connection for two nodes | It no longer calls by an alias, which `WrongNodeTest` demands is refused. |
| `test_feeds.py`, a feed that is replaced as a batch opens | As strict: the refusal comes at the acknowledgement, and it also demands that nothing is skipped. |
| `SeedsTest` | As strict. The one counter that it excepts is demanded of the seeds with ordered tables. |
| `RowsBenchmark` | It asserts nothing. It counts other threads now, so don't compare its figures with older ones. |

### The promises

P1 to P4, P6 and P7 are unchanged. P5 and the recovery's promise gained a clause for something new. Fewer old copies go unnoticed. Two promises of service are **weaker**, and stay so, since each wait ends a loss:

| in 0.6.0 | now | the loss that it ends |
|---|---|---|
| Restarts beside a benched node, or of several replicas together, mostly needed nobody else. | They need the control group. | [Two old copies](marks.md) that nobody else could tell, and a replica that has been [released](release.md) |
| Beside a benched node, a replica that returned old or empty mostly needed no operator. | Where all groups share three nodes, it needs `node trust`. | [An overtaken process](marks.md#a-word-on-twins) that served beside it |

The changelog names both. The manual's rewriting had narrowed P6 to the times in commands, and dropped that `status` names the command that ends each wait. Both are back.

### The verdict of the full load

| condition | verdict |
|---|---|
| The rates, failures, wrong answers, forwards, splits and nodes at the end | The same limits. |
| The longest transaction | Stricter: 3 s, where it was only reported. |
| p99, and its return after a fault | **Weaker.** It was 50 round trips, which came to 112 to 188 ms in the larger runs. It is twice the floor's p99, which came to [390 ms](where-the-time-goes.md). |

The old limit was not put back: the floor's own p99 in that run, 195 ms, was above all of those, so it judged the machines. The report still has that figure. A pass of today is no pass of 0.6.0's test, and should be quoted with its limit.

### Changes after ee9e101f

| test | verdict |
|---|---|
| `DamagedRowsTest`, long blocks | The same limit of 120 keys, but **with 32 times the memory.** With 16 MiB a block costs 170 to 300, by its author's count, as in 0.6.0. The upgrade's case had also come to mend first. Its old form is back, with little memory and an open hole, and passes. |
| `MovingInTest`, `KeyHistory` | Stricter: an expected failure passes, and the model keeps the deletions that the real rows keep. |
| `backlog-fills-place.sh`, deleted | `BacklogInPointsTest` also restores, but bounds one point and not the whole place. So the script was run once more: 44 points took 1.17 times a full backup, where it allows 2.5. |

The reader made these changes itself, so they have had no second one. `ImportFaultsTest` became a case of `OldReleaseTest`, which demands that 0.5.0's import is refused and writes nothing.
`StandbyFaultsTest` and `RightsTest` lost their lines about that request. Two tests each of `ReserveTest`, `SweepFaultsTest` and `LostNodesIssuesTest` share their steps.

### A last reading

By a model that had written none of these. It read the changes, and did not run the old forms.

| test | verdict |
|---|---|
| `OldReleaseTest`, in place of `ImportFaultsTest` | **It was weaker:** its page was empty, so "writes nothing" could not fail. It has the old test's key and value again, and passes. The answer is `UNSUPPORTED` for `CONFLICT`, by design. No client of 0.6.0 sends that request, so `StandbyFaultsTest` and `RightsTest` lose nothing. |
| `Sites.compareNotices` | Leaving out the notices of a later observer is right, and the standby must not have those either. **But it had become weaker in passing:** a promotion to a snapshot that was never asked for passed, if nothing was pending. That fails again. |
| `Disaster.strike` | **It strikes less,** rightly: not if the only node left has a flipped bit in its log, and so may lose its disk too. No check changed. How many strikes that costs was not counted. |
| `Rescuer.showDoubts` | **It excuses one refusal,** and only with a retention time under a second. The second snapshot is judged as before, and `OpenSnapshotsTest` keeps the bug as an expected failure. |
| `RestartedPairTest`, `TwinFaultsTest`, `PermitsTest` | Stricter: each keeps its old case, and gains one. |
| The independent check's `standby()` | **It asks for less,** and only until a thread's first read succeeds. The manual says that a standby serves no keys during its first copy. From then on a refusal or an older snapshot counts as before. It has been strict again since [the bug was fixed](bugs/copying-standby-denies-a-table.md). |
| The independent check's `wipe_two` | **It asks for less:** one `node trust --all`, where `status` asks for it. It kills two nodes together and empties one, for which the promises say "waits for an operator". The word comes only once the other's real disk is back, and the record is judged as before. |
| `MovingInTest`, `LateSweepOrderTest`: three expected failures that now pass | Stricter: they demand a refusal, where either a refusal or a whole deletion would have done. The table must still end empty, and a repeated deletion must work after 1 s, not 61. One other case follows a changed message. |
| `OvertakenSweepTest` | As strict. The case that had failed is unchanged, and passes. |
| `ReserveTest`, `SweepFaultsTest`, `LostNodesIssuesTest` | As strict: the same assertions and times. `ReserveTest` now picks its leader after the writes. |
| `FeedReader`, `ValueCodecTest` | Stricter, as the last reader says. |
| `HasteTest` | One expectation is reversed with the design: earlier acknowledgements hurry too. |
| `MovingInTest`, a scan beside its own triggers, deleted | It was of a bug that never was. `aRowsMarksShowNowhere` still scans beside internal keys. |

The reader's own changes have had no second one: those to `OldReleaseTest` and `Sites`, `TablesTest`'s "1 key", and added assertions in `OperatorCommandsTest` and `GenesisTest`.

Another model that wrote none of them also read `MovingInTest`, `LateSweepOrderTest` and `OvertakenSweepTest`, ran them, and agrees. It planted two bugs.
With a commit's check that accepts a hold which was taken again, one case of `MovingInTest` failed. With `imported_before` set to 0 at an import's end, five of `LateSweepOrderTest` did.

## The reading for 0.8.0

### Tables that are dropped and created again

By a model that had written none of these. It read the changes, and did not run the old forms.

| test | verdict |
|---|---|
| `GatewayTest.aSnapshotOfADroppedTableIsNotTakenForOneOfItsSuccessor` | As strict: the same three 410s, with the nodes' words. It no longer shows that the gateway refuses by itself, which mattered beside nodes of 0.7.0. |
| The independent check's `standby()` | Stricter: it excuses no refusal, and compares timestamps before it reads. Nobody has run this form again. |
| `Tabling`, `Recorded` | Stricter: every old check stays, and two are new. Seeds with tables draw more dice, and so take another course. |
| `SeedsTest.theFirstSeedsWithTablesPass` | Stricter: the same seeds, and two more counters. |
| `TableFaultsTest` | As strict: four helpers and a standby's setup moved to `TableScript` unchanged. |
| `ReplacedTablesTest`, `SparkTest`, Python's `test_recipes`, `test_restores`, `test_tables` | Cases were only added. |

### Feeds, `commitOnce` and the gateway

By a model that had written none of these. Its own changes have had no second reading.

| test | verdict |
|---|---|
| `test_feeds.py`, the paused reader | **It was weaker than it had to be:** it let any key with the old value come again, however often. The exact list is back for a reader that has renewed its lease. Before that, the cluster does not know the batch's snapshot, so the other key may come once. |
| `test_feeds.py`, the cancelled close | As strict. It sends the very request that `skip_to` used to, and asserts the same. The old form relied on a bug, that a reader undid a skip. |
| `FeedFaultsTest.anOlderClientLeavesAWayBackForAReaderThatIsUnderWay` | As strict: only renamed. |
| `GatewayTest`, a bad escape in a path | As strict. It needs the new `Content-Length`, or its 400 would be for the lack of that. |
| `GatewayRightsTest` | As strict: a helper is no longer private. |

### Quorums and waits

By a model that had written none of these. Its own change to `chaos` has had no second reading.

| test | verdict |
|---|---|
| `chaos`, `RESTART_BESIDE_DEAD` | **It was weaker than it had to be.** The old form demanded what lost commits: that four restarted seats of five serve. But `node trust` covers all of a node's groups, and came before any bucket could show that it needs none. Now nobody is trusted again: the restart comes once the dead seat is left out, with maintenance keeping its buckets benched. Only buckets of five replicas, which now wait by rule, get the trust that `status` names. |
| `WaitAdviceTest.aNodeRestartsBesideACutLink` | As strict: the same assertions and times. The old cut demanded a wait that was a bug, and `CutPairTest` now demands that it serves. |
| `CutPairTest`, and two cases of `WaitAdviceTest` that were expected to fail | Stricter: unchanged, and they must pass. |
| `DiagnosisTest.besideAnEmptiedDiskTrustIsAdvisedOnlyForGroupsThatNeedIt` | As strict. The old form had four restarted disks of five elect a leader, which lost commits. It now demands the wait there, and all its old assertions once three are proven. |
| `OldMajority`, `SecondFailure` | As strict: their helpers moved to `Stage`. |
| `SharedVoteTest`, `VoteSharingTest` | As strict: only an argument was added. |

### Versions, counters and stopped deletions

By a model that had written none of these. It read the changes, and did not run the old forms.

| test | verdict |
|---|---|
| `RevivedKeysFaultsTest.soItDoesWhatItHadDoneOfTheOthersToTheRow` | **It asks for less, and the old form was not wrong:** the product gave that exactness up, so as to [keep no deleted name](bugs/stopped-deletion-keeps-names.md). The promises allow a refusal, and the test still forbids a wrong answer. It demands the doubt of the first and the last of 3,000 columns. |
| `SweptSpansTest` | As strict for the new rule, and a second case keeps the old one for stored spans. The cut at 128 bytes is gone with its code. |
| `MergesAndVersionsTest`, `test_recipes.py`: versions | As strict. They no longer fix the first number, by design, but demand that the head names the newest, and count the row's columns exactly. Only Python's still demands consecutive numbers. |
| `test_recipes.py`: the counter | As strict: a fold keeps one column of 40, and a new case fixes which. |
| `MovingInTest`, `RepeatedCommandTest`, `SweepCommandsTest`, `BackupTest` | Stricter: only signatures changed, and cases were added. |

### Waiting requests

By a model that had written none of these. Its two added assertions have had no second reading.

| test | verdict |
|---|---|
| `RefusalsTest.readsThatWaitForALockLeaveRoomForItsEnd` | **It was weaker than it had to be.** The old form was wrong to let one lock's readers fill the limit. But it also showed a rollback passing a node that was at its limit, and neither new case did. `readsAreRefusedBeyondTheLimitOnRequests` now does. |
| `LongReadsTest.waitingReadsOfLongKeysAreBoundedByTheirBytes` | **It was weaker than it had to be.** Its bound is tighter, and `soAreReadsThatWaitForNoLock` keeps the old one. But no case still showed a short key being let in while long ones fill the room for bytes. The second now does. |
| `LastForwardTest.announcementsDoNotWearDownTheLimitOnRequests` | As strict: the same announcements, limit and bounds. Only the reads that measure the limit are others. |

### Recipes' lookalikes, and the paused reader again

By a model that had written none of these. It read the changes, and ran neither the old forms nor the planted bugs.

| test | verdict |
|---|---|
| `ObserverCatalogTest`, an older release's observer | The old form was wrong: it demanded that the upgrade silence an observer, which [missed deletions](bugs/upgraded-observer-misses-deleted-terms.md). The new one still demands exactly one new version, and adds a later observer and a drop. |
| `Sweeping`, `SweepCheck`, `ObserverCheck` | The old form was wrong: it demanded that rows of no index be passed over. Both kinds are now checked both ways, and a voucher is judged by its key's own write. But sparing is tried on one row, where it was a quarter of them, and a sweep that deleted the number of rows would show only by the terms that go next. |
| `SourceHistory` | As strict: a voucher names no observer, so no notification can be expected under its name. |
| `test_recipe_upkeep.py` | As strict: the one limit became two, and both get the old value. With `raising=False`, a renamed limit would go unnoticed. |
| Three plants of sweeps and observers | Each plants the same mistake in the moved code. |
| `test_feeds.py`, the paused reader, against 0.7.0's | With a renewed lease it is stricter: the exact list, and nothing a third time. **With a new lease, the only case of the old form, it allows one more repeat,** of one named key and value. The old form asked for more than the promise, which is at least once. All that guards against a loss or an older value is still demanded. |

### Storage's threads and recoveries

By a model that had written none of these. It read the changes, and did not run the old forms.

| test | verdict |
|---|---|
| `ValueLogTest`, a check beside a punch | As strict. The flag that is gone was set by a salvage or a suspicion, and each now fails the test. |
| `RecoveredStandbyTest.soItDoesIfTheRecoveryEndsAnUpgrade` | As strict for what is still allowed: the old form recovered at level 6, which served half transactions and is now refused. **It covers less:** no test now has a standby that 0.6.0 stopped after a recovery go on after the upgrade, though the code for that stays. It did so in one run on real processes. |
| `LossesTest`, `DiagnosisTest` | As strict: only their fixtures' levels rose, and no assertion changed. `RecoveryInUpgradeTest` has the refusal and the wait that the old levels would now meet. |
| `LossCheck` | Stricter: it no longer excuses a recovery at a lower level. |
| `EarlyPromotionTest` | As strict: its setup was split in the same order, and a case was added. |

### Keys in doubt

By a model that had written none of these. It read the changes, and did not run the old forms. Its own additions have had no second reading.

| test | verdict |
|---|---|
| `DoubtFaultsTest`, what is left of a transaction | Stricter. The old form demanded a wrong answer, that the lost write's key is served as absent. Another absent key of that bucket must still be served. |
| `EarlyPromotionTest.aRecoveryWhileThePromotionSettles...` | Stricter: the exact list, now with the lost half and both causes. |
| `RecoveryFaultsTest.theClusterCarriesOnWithoutTheCommand...` | **It was weaker than it had to be.** Its `keep --all` also hid whether the undecided key's mark outlasts the crashes, and whether the other key was refused for the right reason. It now demands the exact list first. |
| `RecoverCommandTest`, the report's list | As strict for torn keys. It ignores stale ones, but its last scan still demands exactly the torn rows. |
| `RecoverCommandTest`, `delete --all` | As strict: the same keys must be gone, and no others. It also demands the word that others are left. |
| `RefillCommitsTest` | As strict: the new argument asks for no cut. |
| The plant `doubt-misses-torn` | The same fault, in the method to which its line moved. |

### The last changes

By a model that had written none of these. It judged by reading, and ran nothing.

| test | verdict |
|---|---|
| `ObserverCheck`, a late voucher | The old form was wrong: it dated a lookalike's notification by the row's lock, but the voucher's commit makes it. The run that follows is one for "a change that the run already saw", which the manual allows. A voucher adds no change, so the bound on runs and the check for losses are the same. A run that only the row's own lock could explain now fails. |
| `chaos`, `RESTART_BESIDE_DEAD` | As strict for what is still promised. With three replicas nobody is trusted, and single restarts are unchanged. **It covers less:** four nodes restart together only 39 s after the death, and no longer after 4 s. With five replicas, a bucket's trust could hide a needless wait of the control group. |
| `RecoveryFaultsTest.theClusterCarriesOnWithoutTheCommand...` | The old form was wrong: beside an undecided lock without a footprint, any key of the lost range may be stale. The exact list is new, and every old assertion stays. The key is now read only after `keep --all`. |
| `MistakenRecipesTest`, an index with `#index/` four times | Stricter: the same body, and it must pass. **But the fix trades one fault for another.** The new expected failure, a page with five, is a case that the fix itself broke. It also contradicts `test_recipe_upkeep.py`'s page with 1,000, which was not wrong. That fix was therefore undone, and the test is as it was. |
| `SavedClusterTest` | As strict: both assertions moved to `SavedCluster.check` unchanged. |
| `GatewayTest`, older cases | As strict: only the two changes that are judged above. |
| `KubernetesTest`, older cases | As strict: the arguments of `init` come from the manifest to which they moved. |
| `bin/upgrade-test` | Stricter: a step was added. It needs tables, so the script no longer runs from a release before 0.7.0. |
