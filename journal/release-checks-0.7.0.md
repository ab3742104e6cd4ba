# Checks before 0.7.0

A model ran these, on 32 cores with a load of 60 to 215. The last fix that they led to is 8b8112c5.
**Two targets were missed:** 68,000 new seeds ran, and not 100,000. And few checks ran on that last commit.

| check | commit | result |
|---|---|---|
| 68,000 new seeds | [five](#seeds) | **23 failed.** One was [a wrong answer](bugs/oracle-rebuilt-twice-goes-back.md), which is fixed. |
| `chaos`, 15 minutes with one loop and 15 with two | ee9e101f | Passed, with 471,110 and 504,206 reads checked |
| The same | 08193c9d | Passed, with 616,950 and 698,820 |
| `bin/power-loss` | ee9e101f | Passed: 5 cuts, 10,406 reads and 126,551 checks |
| The same | 08193c9d | Passed: 6 cuts, 10,617 reads and 78,325 checks |
| All 485 planted bugs | ee9e101f | **Five survived.** [They have tests now](#planted-bugs). |
| The first 165 of them | 08193c9d | Caught. The run was stopped there, before it had checked that their tests pass with no bug planted. |
| 15 of recovery, and the one of backward listings | 8b8112c5 | Caught |
| The testers' 150 scripts | ee9e101f | 129 were right. [The others](#the-testers-scripts) show nothing new. |
| `bin/release` | 08193c9d | **Failed** in `bin/train`, at a load of 215. Too little of its log was kept to say why. A second run got past that, and was ended by the tester's time limit. |
| The same | b22a905d | Passed. Outside the checkout, its demo passed with 173,016 checks, and its example built. |

On the crowded cores, `bin/power-loss` spent most of its five minutes waiting for nodes, so it made few cuts, and its crawl was overloaded. Its audit, which did not finish for 0.6.0, finished both times.

**Not run:** `chaos`, `bin/power-loss` and `bin/release` at 8b8112c5; the special ranges of seeds after 7d2a5b75; the scripts after ee9e101f; and about 300 planted bugs after ee9e101f.

## Seeds

A plain seed takes about a second of CPU, and one with a standby over two. Three batches were stopped unfinished, with no failure, and are not counted.

| commit | seeds | count | failed |
|---|---|---|---|
| ee9e101f | From 7,000,000 | 22,000 | 6 |
| ee9e101f | 1,000 of each of the eight special ranges, from 7,000,000 above its first | 8,000 | 7, all with a standby |
| d5d100da | From 7,022,000 | 17,500 | 2 |
| 7d2a5b75 | From 7,039,500 | 7,500 | 1 |
| 7d2a5b75 | 1,000 each from 1000007001000 and 1750007001000 | 2,000 | 4 |
| 08193c9d | From 7,047,000, and from 7,057,000 | 10,000 | 3 |
| 8b8112c5 | From 7,062,000 | 1,000 | 0 |

### Fixed

Each has a test that failed without its fix.

| seeds | bug |
|---|---|
| 7050477 | [Timestamps went back when a recovery rebuilt the oracle twice.](bugs/oracle-rebuilt-twice-goes-back.md) That remains possible during the upgrade from 0.6.0. |
| 7017518 | [A removed node never learned of it.](bugs/removed-node-asks-for-ever.md) |
| 1000007000152, 1000007000402 | [Nodes that were given up stopped a recovered standby.](bugs/given-up-nodes-move-standbys-feed.md) |
| 1750007000512 | [A tiny `backlog-bytes` kept a standby from copying.](bugs/oracle-keeps-standby-from-copying.md) |
| 1750007000302, 7007135, 7012372, 7023057 | The advice of `status` did not end a wait: [1](bugs/advice-awaits-partner-that-never-comes.md), [2](bugs/advice-misses-newest-log.md), [3](bugs/giving-up-overlooks-unused-grant.md), [4](bugs/advice-overlooks-partner-without-rows.md). It has its own copy of the rules for elections, so more such cases are likely. |

1000007000890 and 1750007000749 were [mistakes of the simulator](bugs/unfixed-seeds.md#mistakes-of-the-simulator), which are corrected.

### Not fixed

| seeds | seen |
|---|---|
| 7003223 | [With no retention time, a new snapshot was too old.](bugs/new-snapshot-without-retention.md) It is a new known issue. |
| 1750007000917, 1000007001032, 1000007001587 | A recovered standby had keys with no sound copy. That it [does not fetch them again](bugs/recovered-standby-drops-sound-copy.md) is a known issue. |
| 7021294, 7044560 | One replica was emptied, and another's disk was so slow that it counted as hung. `status` says to get it to answer, which the simulated operator can't. That looks like [a known issue](bugs/advice-overlooks-empty-hung-disk.md). |
| 1000007001068 | Nodes that were given up went on as a cluster of their own, and the client reached them, as in [a seed of 0.6.0](release.md#five-seeds-of-060-that-are-still-open). |
| 7035937 | Beside a lost bucket, a job's calls outlasted the simulator's wait, [as before](bugs/unfixed-seeds.md#mistakes-of-the-simulator). |
| 7017597, 7053512, 7054498 | Buckets were still moving at the limit of about 60 s. With a longer wait each passes, within another minute. The limit is unchanged. Why the last, with 7 buckets, took so long was not traced. |
| 1750007001500 | After a standby's recovery, `status` said that some buckets had lost their majority to an emptied node, and the simulated operator did not recover again. It was not traced further. |

## Planted bugs

| plant | why it survived | now |
|---|---|---|
| `restarted-pair-needs-no-word`, `old-copy-not-told-of-twin` | A newer guard covers their tests' cases. | The tests also run at level 6, which lacks it. |
| `lone-replica-never-grew` | Probably the same: a restarted node must be vetted first. | `LayoutTest` checks the rule itself. No scripted fault reaches it. |
| `hold-end-trusts-late-report` | Newer reports came together with the late one. | A test delivers only that. |
| `backward-listing-keeps-iterator` | `RowsModelTest` missed it on 40 runs. | The lift in `ReadsBesideErasureTest` catches it. **That test's three cases of pruning no longer do,** which was not traced. |
| `ration-outlasts-overload` | Only seed 1285 caught it. Its test's queue was below `queue-millis`. | The test also has a longer one. |

`bin/plants` left two gateways running, of tests that it had killed.

## The testers' scripts

| scripts | result | in their place |
|---|---|---|
| `limited-reader-starves`, `burst-of-large-reads-collapses` | wrong | They are [known issues](../README.md#known-issues). |
| `backlog-fills-place` | wrong | It was [fixed later](bugs/backlog-fills-place.md), with `BacklogInPointsTest`. The script was not run again. |
| `old-follower-skips-replay`, `old-follower-skips-first-copy`, `follower-tears-its-file` | not reached: they watch a feed beside its reader, and [readers now take turns](../docs/feeds.md#several-readers) | Copies that watch the reader's output were right. |
| `python-3.14-gevent-hangs` | not reached | Right, once it was given that Python |
| `redefined-observer-gets-old-notifications`, `resumed-restore-leaves-keys-out` | not reached: their set-up timed out | Both were right in a second run. |
| `recovered-standby-serves-nothing`, `recovered-standby-leaves-its-feed` | not reached: a recovered standby no longer stops | `StandbyFaultsTest`, `RecoveredStandbyTest` |
| `recovery-leaves-half-transaction` | not reached: the torn key is now refused as in doubt | `DoubtFaultsTest`, `RecoverCommandTest` |
| `damaged-loop-empties-its-sibling`, `rescue-trusts-cut-manifest`, `resumed-import-doubles-additions`, `paused-node-serves-revoked-certificate`, `filtered-reader-skips-other-keys`, `conflict-of-a-run-names-hidden-row`, `archive-crashes-on-other-processor` | not reached, as for 0.6.0 | [The same tests](release-checks-0.6.0.md#the-testers-scripts) |
| `import-undoes-later-commit` | not reached, as for 0.6.0 | None. [The code that had the bug](bugs/import-undoes-later-commit.md) is deleted. |
| `limited-worker-takes-others-work-in-upgrade` | mixes nodes with 0.4.0, which this release doesn't support | None |
